# When a validator may call its judge

A validator judged every bundle that any peer pushed, and only the checkers verified the client's signature. One faulty validator ordered 30 unsigned attempts and
got 60 verdicts on each, none of which counted toward the attempt limit. With 200 unsigned pushes per second it filled one lineage's judge queues.

A signature check alone does not fix that, because a client that controls a validator signs whatever it likes. The call must also be counted, and only ordering counts it.

## Options

`declog bench --validators 16 --rate 200 --duration 4s`, the four builds in turn, three times, on a shared 32-core machine with a load average of 16 to 19. Commit d481757 is the last row.

| The judge starts | p50, ms | p99, ms | Uncounted verdicts |
|---|---|---|---|
| At the push, as before | 94, 96, 95 | 106, 117, 111 | Without limit, for any validator |
| When the attempt's block is finalized | 141, 137, 137 | 175, 159, 154 | None |
| When it is proposed | 114, 104, 105 | 138, 148, 127 | One per change and cooldown, for a leader that gives up its term |
| **The same, and the block vote waits up to 5 ms for the verdicts** | 95, 104, 95 | 107, 185, 108 | The same |

Finalization costs two rounds of 20 ms. At the proposal, a verdict races the fsync for the ballot that leaves with the block vote, and loses a round if it is late. The short wait
removes most of that. It turns itself off for a judge that averages more than 5 ms; such a judge starts about one round later than before, which we did not measure.
CPU time per decision was 0.6 to 2.3 ms higher than before, at 26 to 33. None of this was measured at 2,000 proposals/s.

Considered and not built:

- **Credits per ingress for judging at the push.** Every faulty validator could still spend its credit, and an ingress that carries much of the load needs a large one.
- **Starting when the block is certified.** It costs a round, and a leader can still show the certificate to a few validators and let the block be orphaned.
- **Sharing one judge call among the attempts of a proposal.** Their expiries differ, so each needs its own check, and a replaced attempt takes its bundle along.
  Judging only the first attempt and the first available one bounds the calls at two, with no shared state.

## What failed

The first prediction looked at one attempt at a time. With 40 keys for one change, each validator started on the first attempt whose panel it belonged to,
and five keys were judged where the limit is three. A validator now predicts only for the block that directly follows its ledger, and only for the first attempt of a change in it.

## Counting an orphaned draw

The design above left one extra draw: a leader proposes an attempt, reads the verdicts and gives up its term. In the simulator, 14 honest judges each gave four verdicts on a change whose limit is three.

| Option | Result |
|---|---|
| Judge after finalization | Sound, and 43 ms slower at the median, by the table above |
| The validator orders the attempt again as its ingress | No new format, but unavailable attempts would then fill the slots and the pull budget of honest validators. Not built |
| Reports of digests, counted from `f+1` validators | Needs new ledger state, and a leader can still collect `f` verdicts per block that it shows to few. Not built |
| Reports in the first ballot of each term | Every panel member would repeat every attempt in flight, when ballots are smallest. Not built |
| **A delayed report of the signed attempt, which makes a dormant proposal** | One report suffices, the state existed already, and a liar gains nothing that an ingress lacks |

I expected the report to be enough. It is not, and each of three parts has a mutant that shows it:

| Without | What the client gets |
|---|---|
| The report | A fourth draw from validators that did not judge the orphan, or have restarted |
| The validator's own count | A fourth draw, by giving the key to another change before the report is ordered |
| The inherited verdict | 13 new verdicts on the same proposal, by signing it with another expiry |

The healthy path has no new message or signature. What remains: if the client makes the report impossible, only the validators that judged the orphan count it.
Each judge still gives at most three verdicts, but a disjoint panel can give its third.

## Authentication in detail

An attempt is **authentic** if it is well-formed, names its change's domain and has the client's signature. More than `f` checks prove that.
Without them, the ledger verifies the attempt itself:

- after 300 ms, but in each block only until four attempts in a row are authentic, so that late checks add little load;
- if another attempt has its idempotency key; and
- before it times out, or could affect an attempt limit, a throttle or the end of an epoch.

A forged attempt is removed with its votes, and is charged to its ingress's quota.

With more than `f` liars, 2 of 3,000 seeds logged an unsigned proposal. Asking for `t+1` checkers would nearly quadruple their work. But every voter has verified the signature too,
and a commit has at least 28 of them. So an entry now needs more than `t` checkers and voters together, or the ledger's own verification. Random runs beyond `f` forge attempts again.
Seed 7100190 then showed that entries were not all: a falsely checked forgery gave the real client a final key conflict. The same confirmation now precedes a conflict and dormancy.

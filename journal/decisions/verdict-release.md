# When a verdict may leave its validator

## Problem

Judges are not deterministic, so the attempt limit protects only if the ledger counts every draw whose result anyone can see.
Validators sent their verdicts with the vote on the block that proposed the attempt. A leader could read them and orphan the block.

Three patches had followed: [reports of orphans](judging-after-admission.md), [a stored count in each validator](../bugs/ledger.md#p4-restart-forgets-a-draw), and [a repair of that count](../bugs/ledger.md#lb6-restored-draw-is-counted-twice).
Two expected failures showed that the count was still too low (P4) or too high (LB6). Both have one cause: the validator and the ledger each kept a count, and could not reconcile them.

## Decision

The judge still starts when the block is proposed. Its result stays in memory until a finalized block has counted the proposal. Only the ledger counts.

| Release point | Further rounds with instant judges | Invariant |
|---|---|---|
| With the vote on the attempt's block, as before | 0 | No |
| At that block's certificate (reasoned) | 1 | No. The leader can show the certificate to 21 validators and still orphan the block. That is two thirds of a panel |
| **At finalization, judged early** | 2 | Yes |
| At finalization, judged only then | 2, and also 2 with slow judges | Yes, and without any timing channel |
| The same point, but the leader announces the finalizing certificate at once and waits for a separate ballot (reasoned) | 1, if a round trip is much shorter than the block interval | Yes. It adds 64 signature checks per validator and round |
| Encrypted in the first ballot, with decryption shares in the next block's votes (reasoned) | 0 | Yes. It needs threshold keys for each epoch, and changes how a block is executed |

One of the two rounds was later won back by [irrevocable blocks](irrevocable-blocks.md).

The justification is checked while the result waits. The release then runs in the step that finalizes the block, just before the sync of the next block vote, so a rationale shares that sync.
A check after the release would end during the sync, and by reasoning cost every vote with a rationale a third round.

## Restarts and epochs

Finalization alone leaves three ways to draw twice for one count. In each, the leader reads a dissent and withholds it.

- **The validator restarts.** It now appends each rejection or final abstention to its log before it sends it, and keeps it until a finalized block has it. The record shares the fsync that precedes every ballot.
  Endorsements are not stored, because a second call cannot improve on one. Abstaining after a restart would need no record, but would escalate every pending proposal after a power loss.
- **The epoch ends, or the configuration changes,** before the attempt is available. The ledger forgot the proposal unless it had an ordered dissent.
- **Governance aborts the proposal.** The same applied. From version 4, the last two always start a cooldown, as an expiry already did. An honest client loses one of its three attempts.

A model that reviewed this design found a fourth way: **the proposal escalates for missing votes.** With 64 validators and a threshold of 49, a leader withholds the ballots of 10 rejecters, five liars send no vote, and one judge abstains.
The 54 responsive validators keep the deadline running, and the ledger saw no dissent, so the change could be drawn again without limit. From version 4, such an escalation counts if more than `f` validators endorsed.
Counting every escalation is simpler, but would use up an honest client's attempts while all judges time out. The cost is one attempt for a valid proposal that waits for absent validators until its deadline.
Two earlier guesses did not reproduce it: with 16 or 11 validators withheld, the deadline stops.

A fifth way showed on 40 real processes. While the ordering quorum was lost, 16 agents rejected a proposal. After a SIGKILL of all validators they endorsed it, and it committed without a rejection.
Without a leader a validator sends no ballot, so nothing synced its dissent, but the disperser still sent the rationale to its peers.
A dissent and each bundle of rationales now wait 100 ms for another caller's fsync, and otherwise make their own. That delays the dispersal by 100 ms.

A sixth way (V4-9) needed an agent that fails on a case instead of rejecting it. Only memory held that error, so a restart repeated the call. It is now stored as a dissent, until the proposal ends.
Storing it alone would escalate a backlog whenever an outage ends with a restart, because the new process has seen no failed probe. So a failed probe replaces the stored errors with records without a vote, and none is stored until the recovery.
If the validator crashes between an error and the first failed probe, and its agent works afterwards, the call is not repeated. That can cause a needless escalation, but no wrong commit.

## Side channels

| Channel | Treatment |
|---|---|
| Verdicts, abstentions, retry and failure notices | Held. So is the result of an attempt that is admitted over the limit, which earlier releases sent |
| Rationales | Not stored, and so neither served nor dispersed, before the release |
| Time of the block vote | It waited up to 25 ms for the judge. That wait is deleted |
| Load reports | An early call that succeeds counts as running, and stays out of the mean duration, until its proposal is counted. Its bundle's memory is freed only then |
| Confirmations, fetches | Do not depend on the validator's own verdict |
| Metrics, status | Count started calls, and the votes of entries |
| Contention for the judge's slots (V4-10) | An early call keeps its slot until its proposal is counted or its attempt expires, also if it fails. Early calls get at most half of the slots, so orphaned blocks cannot stop the judge, and none is queued |
| Contention inside an agent | An agent gets no early call, unless its operator states `independent_calls`. By reasoning that costs one round. The delay of a simulated judge is a timer, so it keeps early calls |
| A case that crashes the agent | The same. With `independent_calls`, its failed probes are reported |

A call that a restart interrupts is repeated; nobody has seen its result. A validator that has lost its disk has lost its dissents, and counts as faulty.

## Cost

`go test ./internal/lab/sim -run '^$' -bench DecisionLatency -benchtime 1x -sim.first SEED`, seeds 1 to 3: simulated ms from submission to receipt, with 16 validators, 59 proposals/s and rounds of 20 ms.
Regions are 80 ms apart. The table has the range of the seeds.

| Regions | Judge | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|---|
| 1 | Instant | 85-86 | 128 | 96-97 | 139 |
| 1 | 50 to 100 ms | 189 | 188 | 214-216 | 206-212 |
| 1 | 0.3 to 0.6 s | 637-641 | 634-643 | 692-698 | 687-698 |
| 1 | 1 to 2 s | 1,888-1,897 | 1,884-1,905 | 2,059-2,078 | 2,061-2,067 |
| 3 | Instant | 366-373 | 521-526 | 491-508 | 620-652 |
| 3 | 50 to 100 ms | 494-516 | 520-526 | 618-628 | 617-660 |
| 3 | 0.3 to 0.6 s | 917-930 | 921-931 | 1,043-1,059 | 1,040-1,055 |
| 3 | 1 to 2 s | 2,144-2,147 | 2,136-2,158 | 2,330-2,372 | 2,304-2,367 |

`declog bench --validators 8 --rate 100 --duration 6s`, old and new alternately, on 4 CPUs of a busy machine. Its p99 is too noisy to rank the builds.

| Judge | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| Instant | 101, 101, 101 | 143, 146, 144 | 151, 260, 203 | 287, 266, 216 |
| 600 ms | 726, 718, 722 | 719, 717, 719 | 939, 832, 869 | 962, 843, 941 |

Paced rounds are longer. With 40 validators on those CPUs at 8 proposals/s, one run each had a p99 of 252 and 379 ms before its fault began. Nothing was measured at 2,000 proposals/s.

**Wrong guess.** I expected the deleted fsync and vote delay to win back part of the two rounds. They do not at these loads, because a round then lasts the block interval. Their gains were not measured separately.

**Lines.** Without tests and generated code, about 580 are removed and 420 added. The stored dissents are about 135 of the latter.

# Consensus: a stable leader, untrusted disks and capped timers

The problem: two-chain HotStuff has to keep its leader, survive old or empty disks without knowing about them, resume within
10 s after five faulty leaders, and not change leaders under load. `docs/internals/protocol.md` has the result.

Times are simulated, from the package's scenario tests at one seed (network delay up to 2 ms, fsync up to 8 ms). Each
alternative was measured by changing that one rule and running the same test. "Reasoned" marks options that were not built.

## Ending a term

- *One exchange of timeouts, as in Jolteon* (reasoned). With a stable leader, a replica that times out alone stops voting
  for the rest of a term that may last for days.
- *Unsigned complaints that bind at t+1* (reasoned). Complaints expire, so one replica can see t+1 while the others never
  do, with the same effect. A certificate of signed complaints makes all abandon the term together.
- *Sign the timeout as soon as t+1 complain* (reasoned). A replica can sign it, reach only Byzantine peers, lose its disk and
  vote on in that term, because no quorum can tell it otherwise. Its old timeout then understates its lock for the whole term.
- **Chosen:** announce, and sign at a quorum of announcements. That adds one message delay and no fsync. The whole change, from
  the expiry of the 700 ms timer to a new certified checkpoint on all 63 replicas, takes about 70 ms.

## Timers

| Rule | With it | Without it |
|---|---|---|
| No doubling per failed term; five stalling leaders after a 32/32 partition | 6.4 s | 21.8 s with doubling from 700 ms |
| A replica that recovery excludes complains at once: leader restart | 72 ms | 769 ms |
| The same: whole-cluster restart, 16 validators | 264 ms | 1,099 to 1,120 ms |
| The same: first checkpoint of a new cluster of 64 | 73 ms | 1,123 ms |
| A connection reset shortens the timer: leader crash | 172 ms | 770 ms (no reset) |
| A local stall extends the timer: all replicas pause for 3 s | same term | term change |
| The timer follows slow rounds: fsync rises to 300 ms, then 800 ms | same term | 25 term changes, no checkpoint in 50 s |
| Every seventh term has a long start timeout: 450 ms fsync from the start | stable term within 15 s | 100 terms, no new checkpoint in 150 s |

The last row is the price of a cap: a fixed start timeout never admits three slow rounds. The long term was first tied to a
local count of failed terms. Restarted replicas would disagree on that count, so the term number now selects it.

What remains: a cluster that needs more than 2.1 s for three rounds cannot start a term without a larger leader timeout.

## Which checkpoint a block carries

The first idea was "the leader's newest, if it is among the voter's recent ones" (reasoned). After a term change a leader can
know a finalization that its chain does not prove, and a voter that has just loaded a snapshot has no older checkpoints; both
refuse honest blocks. The checkpoint is now a function of the chain: the grandparent's result from round 3 on, and the parent's
certified checkpoint before. A voter needs only its current one.

## Replicas that the leader omits

Gossiped heights are not used as targets: a peer that is ahead answers with certificates. Pulling only after such an answer
was not enough. With a leader that serves 43 of 64:

| | Mean lag | Worst lag | Slowest new checkpoint on all replicas |
|---|---|---|---|
| Pull after gossip only | 58 ms | 180 ms | 850 ms |
| Also poll until a proposal arrives | 29 ms | 80 ms | 210 ms |

The first fetcher restarted from the finalized height whenever its tip had not advanced. With an orphaned tip and a truncated
response it would have requested the same blocks forever. Reading the code found that, not a test; it now keeps a cursor.

## Do the tests notice a missing rule?

Each rule was removed in turn. A scripted test caught every removal. The random simulation alone is weaker:

| Removed rule | Failing seeds of 600 |
|---|---|
| fsync before a vote; before a timeout | 600; 600 |
| Skipping views in recovery | 199 |
| One vote per view | 134 |
| No vote in an abandoned term | 100 |
| Quorum size, less one | 84 |
| Skipping `(T+1, 1)` after an abandoned term | 6 |
| Round 1 extends the lock | 0; 32 of 3,000 after adding a leader that forks, and a check of each vote against finality |
| Finality within one term | 0, also of 3,000 |
| Skipping two rounds instead of one; recovery quorum; quorum of announcements; checkpoint comparison | 0 each |

The expectation that twins alone would expose a missing lock was wrong: they run the honest proposer, which always extends
its highest certificate.

With all rules in place, 30,000 seeds at 1 to 64 validators and a million fuzz inputs found no violation.

## CPU

`BenchmarkRound`, 64 replicas, three runs on a loaded machine: 787, 884 and 1,050 us per replica and round with Ed25519, and
31 to 35 us with hash signatures, simulator included. The batch verification of one certificate dominates, so the only large
levers are fewer rounds or aggregate signatures. Proposals are unsigned, which saves one verification per replica and round.

# Dividing the round, and what shortens it

## Problem

On 64 VMs at 2,000/s a round took 20 ms, and the limit is 11.6. The histograms of the steps accounted for about half of it.
Single runs could not compare options either: the leader's neighbours moved the p50 by 30% between two runs of the same build.

## Method

A temporary build logged each event of a round with the wall clock, from the kernel's arrival time of a packet (`SO_TIMESTAMPNS`) to the end of a write.
The fastest 5% of the messages in each direction gave the offset of each clock from the leader's.

Each option was a switch that a hash of the Unix second set, so all validators changed together, once a second, in a random factorial design.
A linear regression over the seconds gives each option's effect by itself, on the same hosts and within the same minutes. Two minutes resolved 0.3 ms of a round and 0.03 rounds of a decision.
Twelve separate runs had resolved nothing. We should have started this way.

## Where the round went

Medians over 69 s, without the leader's lookahead. A follower's times are those of the 42nd of 63, whose vote completes the quorum.

| ms after the proposal | Event |
|---|---|
| 2.6 | The leader has written it to all peers |
| 3.9 | It has arrived |
| 5.9 | The follower has verified the certificate and finalized the grandparent, and takes the proposal |
| 6.4 | Its sync starts |
| 9.3 | Its syncs and its execution of the parent have ended |
| 10.4 | It has written its ballot and vote |
| 13.2 | They have arrived at the leader |
| 14.8 | The leader's loop has handled them |
| 15.1 | The certificate |
| 18.6 | The leader has finalized, executed and built the next block |

The fastest follower's vote arrived after 7.1 ms, of which 4.7 were the network. The 42nd did the same work in 8 ms instead of 2.4.
**No single queue held the missing 9 ms.** Each of about eight handoffs between threads cost 0.1 ms on a quiet host and 0.4 to 1 ms on the hosts that complete the quorum.

We had blamed the leader's 63 sends and its busy loop, and planned a goroutine of its own for ordering. The sends took 2.6 ms, and the wait for the loop 0.7.
Two thirds of a follower's loop are the execution and the finalization, which the vote needs anyway. A second loop would add a handoff to remove less than a third, so we did not build it.

## Scheduling

The change of the median round in ms, in two runs. The standard errors are 0.7 and 0.6.

| Option | Without lookahead | With it | Kept |
|---|---|---|---|
| **`GOMAXPROCS` of 8 instead of 4, with the same worker pools** | -0.8 | -1.6 | Yes |
| The loop returns to ordering after each bulk callback, instead of 16 | +0.1 | +0.9 | No |
| Evidence workers on threads of their own, at nice 10 | +0.1 | -0.6 | No |
| The loop on a thread of its own, at nice -10, which needs root | -0.7 | +1.6 | No |
| Relays in every round | -0.6 | -0.5 | As before |
| Payload parts from 8 KiB on | +0.8 | +1.1 | No |
| No wait for stragglers | +0.5 | -0.4 | As before |

- **Spare processors are the gain.** With four, two syncs and three evidence workers left none to poll the network or run the loop. The prototype had known this.
- **They also rescued the lookahead**, which we were about to delete. With spare processors, the two runs had rounds of 17.8 ms without it and 14.8 with it. These are separate runs, but the 2.5 ms from the certificate to the proposal had gone.
- `GOGC=600` with transparent huge pages left the CPU time at 47 ms per decision, and took 1.9 GB.

## Fewer rounds

A block has the ballots of only the quorum, and a decision needs 28 of 32. So nearly every decision waits one block for a late voter, and half of them another for the height at which batches are cut.
We expected 10% from removing the first wait and 5% from the second. One run of 120 s, with spare processors and the lookahead, had a base of 15.05 ms, 9.01 rounds and a p50 of 141 ms at the ingress:

| Option | Round, ms | Rounds | p50, ms | Kept |
|---|---|---|---|---|
| Validators that miss a quarter of the blocks send their verdicts before their sync and execution | +0.65 | -0.17 | +5 | No |
| The same from 7% of the blocks | +1.7 | -0.28 | +11 | No |
| Those validators cut a batch in every block | +1.3 | -0.14 | +10 | No |
| Both of these, from a quarter | +3.4 | -0.24 | +26 | No |
| All validators cut a batch in every block | +3.0 | -0.27 | +19 | No |
| The ingress avoids the leader as a reader and checker | -0.3 | +0.08 | 0 | No |
| Relays in every round | -0.15 | +0.05 | 0 | As before |
| **No certificate ahead of a proposal that follows at once** | -0.5 | +0.12 | -6 | Yes |
| An ingress sends new attempts halfway through its wait for the proposal | 0 | -0.09 | -3 | At first |
| Standard error | 0.3 | 0.03 | 3.4 | |

**Every further message cost more than the wait that it removed.** A batch is 63 messages, and they land on the slow hosts that set the round.
The first option is the commit "Send the verdicts of a late validator ahead of its vote", which the next commit removes.

A further run of 60 s on other hosts had a base of 17.9 ms, 9.39 rounds and 170 ms. One switch was connected to nothing, and still showed -0.9 ms and -7 ms, so effects of that size mean little there.

| Option | Round, ms | Rounds | p50, ms |
|---|---|---|---|
| A batch in every third block instead of every second | -2.1 | +0.49 | -11 |
| In every fourth | -1.9 | +0.92 | -1 |
| No payload parts | -0.5 | +0.07 | -3 |
| No wait for stragglers | -0.8 | +0.10 | -9 |
| Pushes of rationales on the bulk lane | -0.3 | +0.02 | -2 |
| No ballot of attempts halfway through the wait | -1.3 | +0.09 | -11 |

That ballot of attempts saves 1% of the rounds in both runs, and may cost more, so the commit "Remove the ballot of attempts between votes" deleted it.

A third run of 69 s had the faster ledger and quieter hosts: a base of 12.3 ms, 9.55 rounds and 118 ms. Its unconnected switch showed -0.04 ms and -1 ms.
A batch in every third block gave -0.53 ms, +0.25 rounds and -3 ms, with a standard error of 2. No wait for stragglers gave +0.07 ms, +0.12 rounds and +3 ms.
So the optimum of the interval is flat between 2 and 3. It stays at 2, which [halves cleanly across regions](../../docs/internals/rationales.md).

## The lookahead starts with the proposal

It used to start after the leader's own execution of the parent. At 4,000/s its result came after 26 ms, and in time for only 64% of the certificates; with gates, for 77%.
In the other rounds the leader executed the block twice, and still made the followers wait. It now starts when the block is stored, beside the loop.

The parts of a large payload are now compressed in a job too. On the loop they had taken 9% of its CPU time beside slow judges, while the votes arrived.
Neither change was measured by itself. With both and the faster ledger, the result came after 17 ms at 4,000/s, in time for 86% of the certificates.

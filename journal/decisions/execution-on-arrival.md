# Taking execution out of the round

## Problem

A block carries its parent's checkpoint, and release 0.5 executed a block only once it was certified. On 64 VMs at 2,000 proposals/s, a round took 20.6 ms:

| ms | Step |
|---|---|
| 16.0 | From the proposal until the ballot that completes a quorum |
| 1.7 | The leader verifies the last votes and finalizes the parent |
| 2.9 | It executes the block, waits for stragglers and builds the next one |

The median follower finalized for 1.3 ms and executed for 2.3 ms, and only then started its syncs, which took 3.7 ms. The host at the 90th percentile needed 2.0, 3.9 and 14.8 ms.
The prototype executes each block on arrival, and its round takes 11 ms. The plan was to do the same, with an undo log for two blocks.

## Options

| Option | What leaves the round | Cost |
|---|---|---|
| Every validator executes on arrival, with an undo log | The execution everywhere. The finalization stays, at the leader too | The ledger is never at the finalized block again. About 100 call sites read it, and every handler of a finalized block relies on that state. Each write of the ledger needs an inverse. Each crash of a leader undoes a block at most validators. Not built |
| The same, with a replay instead of the log | The same | Each crash of a leader makes most validators execute up to 4 s of blocks again, during the change of the term. Not built |
| Every validator executes on arrival, on a second ledger | The execution everywhere, and the leader's finalization | By the profile, 9% more CPU time on hosts that lack it, and a second state in each process. Not built |
| **The leader does that, and a follower executes while it syncs** | The leader's execution and finalization. A follower's execution, up to the time of its sync | One more execution per block in the whole cluster |

The figures decided it. A follower's execution is shorter than its sync, at the median and at the 90th percentile, so an earlier execution could not send its vote sooner.
Only the leader has nothing to overlap its execution with, and its blocks are never invalid.

The copy's rollback is to drop it, so it cannot miss a field of the ledger. The leader also compares the copy's checkpoint with its ledger before it votes, so a fault of the copy can cost a term, but no wrong signature.
No validator executes an uncertified block on the ledger that it reads, and a dead leader causes no more rollbacks than before.

## Details

- **The copy starts in round 16.** A restore and a replay would otherwise compete with the first rounds of the term.
- **It is replaced every minute.** After an hour at 2,000 commits/s the state has 286 to 546 MB, nearly all in immutable parts of the snapshot. A fresh copy shares them.
- **Its job starts after the leader's own execution of the parent**, and uses the same decoded block. By then the proposal has had about 3 ms of the leader's cores for its 63 sends.
- **The finalization still precedes a follower's sync.** It releases the verdicts, and a dissent must be on disk before its ballot leaves. A sync that started earlier would delay each rejection by a block.
- **A follower yields between the finalization and the execution.** If the certificate went ahead, a proposal that has arrived meanwhile then starts its sync first.

## Not built: a sync of unverified bytes

The plan also had a block's bytes synced while its certificate is verified. But the vote needs the safety file too, which must not hold an unverified certificate, and whose sync takes about as long as the log's.
The vote would thus still wait for the verification and one sync. Under load the certificate also arrives ahead of the proposal, so the verification is over by then: accepting a proposal took 0.1 ms on the median VM.
Recovery therefore still finds only verified certificates. It can find a block with a wrong checkpoint, which it never trusted without a certificate.

## Results

On 64 VMs at 2,000/s, together with the ordered batches of rationales, a round took 15.0 ms on a leader whose host stole 1.5% of its CPU time, and 21.7 ms at 10%.
Release 0.5 had taken 20.6 ms at 8%, on other hosts. So these runs give no gain of this change by itself. They do show these steps, in ms:

| | Release 0.5 | After, at 1.5% | At 10% |
|---|---|---|---|
| From the quorum's last ballot to the next proposal | 4.6 | 1.4 | 1.9 |
| From the proposal to that ballot | 16.0 | 13.6 | 19.8 |
| From the proposal to the result of the lookahead | | 7.0 | 11.1 |
| Rounds in which that result came in time | | 97% | 92% |
| A follower's execution; its sync, on the median host | 2.3; 3.7 | 1.6; 2.7 | 2.1; 3.0 |

**The guess that execution was the larger part of the round was wrong.** Most of it is the leader's sending and the spread of the followers' syncs; see [Relays](relays.md).
At 4,000/s, where the cluster was overloaded, a follower's execution took 12 ms and was no longer hidden.

A change of the leader costs the same. In the simulator, the slowest decision took 154 ms before and after with a killed leader, 510 ms with a paused one, and 2.51 and 2.48 s with five faulty leaders in a row.

One busy machine showed nothing. With four validators at 100/s and a block interval of 2 ms, four alternating runs had rounds of 4.6, 6.2, 6.5 and 9.4 ms with release 0.5, and 4.7, 6.9, 8.7 and 7.1 ms after.
Executing a block took 0.1 ms there, and the shared disk set the round.

## Further changes

Simulated figures are the p50 in ms of `BenchmarkRounds` with 64 validators at 2,000/s and rationales, for seeds 0, 1 and 2. Its syncs are log-normal with a median of 4.8 ms, and it has no CPU time.

**The safety file is written ahead.** Its state names the certificate and a view, but no block. A follower therefore writes it when the certificate arrives, and the vote waits only for the log.
The p50 fell from 134, 159 and 165 to 130, 138 and 160. With syncs of 3.2 ms and two seeds, it fell from 100 and 112 to 94 and 99.

**The connection's goroutine verifies the leader's certificates.** They took 12% of a follower's loop in the profile of release 0.5. The gain in latency was not measured.

**A wait for five spare votes, which failed.** A tenth of the VMs are slow, so the wait for eleven twelfths mostly timed out and switched itself off. Blocks then had 43 timely ballots, and only 1% of the decisions took the fewest blocks.

| The leader waits, for at most a quarter of the round, for | p50 | Round, ms |
|---|---|---|
| Nothing | 133, 141 | 14.2, 15.0 |
| Eleven twelfths and the deciders, unless that often times out, as in release 0.5 | 130, 138, 160 | 14.3, 15.0, 17.5 |
| The same, only in the rounds whose ballots carry batches | 131, 135 | 14.3, 15.0 |
| Eleven twelfths and the deciders, always | 127, 130 | 16.1, 17.0 |
| The same, and for up to half of the round in those with batches | 128, 139 | 17.2, 17.9 |
| Five spare votes and the deciders, unless that often times out | 130, 135, 161 | 14.9, 15.3, 18.1 |
| Five spare votes | 124, 128, 149 | 15.3, 16.1, 19.3 |
| Two, five or eight spare votes, and the deciders in the rounds with batches | 127, 135, 158; 125, 130, 152; 124, 131, 153 | 14.8 to 20.0 |
| Five spare votes and the deciders | 123, 128, 147 | 15.8, 16.7, 19.1 |

The optimum is flat, and in the simulator the rule that ends the wait was the harmful part. We expected a gain from waiting only in the rounds with batches, but the acknowledgements of the next round need spare ballots as much.
A longer round also lets the previous sync of a slow disk end. With syncs of 3.2 ms, at 200/s and across regions, such waits changed the p50 by 5% or less.

The last row is the commit "Write the safety file ahead, and always wait for spare votes". **On 64 VMs it lost.** With 16 panels, some decider was always missing, so every wait took its full quarter: a certificate after 15.5 ms, and a round of 20.5.
A decision took 5.53 blocks instead of 5.76 without any wait, so it saved 3% of the rounds. The simulator's slow voters differ from round to round, whereas slow hosts stay slow. The rule of release 0.5 is back.

In that series, one run without the lookahead had a round of 21.0 ms, as with it. The wait then covered the leader's execution, so the run does not show what the lookahead gains without the wait.

**A rollback keeps the clients' requests.** It used to fail them all, as the installation of a snapshot must.

**The lookahead paid only with spare processors.** [The timeline of a round](round-timeline.md) has those runs, and its earlier start.

# Short rounds on separate machines

## Problem

On 64 VMs at 2,000 proposals/s, a decision took 174 ms from its admission, which is 5.7 rounds of 30.6 ms. [The earlier work](round-waits.md) had measured only one machine, where all validators are equally slow.
The step trace at commit bfee3b99 gave these means for a round:

| ms | Step | Floor, ms |
|---|---|---|
| 0.4 | The leader builds and queues the block | 0.4 |
| 15.7 | Until the ballot that completes the quorum. The last recipients answer 3.4 ms after the first. Accepting takes 0.8 ms, and the log's sync 4.8 ms at the median | 2 for the round trip, 0.8 for an idle sync, about 3 for the leader's link |
| 2.2 | The leader verifies the votes and finalizes the parent | About 1 |
| 12.3 | It executes the block (2.1 ms), and waits for 59 votes and the deciders | 2.1 |

So the wait for stragglers took a third of each round. They were slow mostly because of the log's sync, whose p90 was 16 ms.
In every run, that sync took twice as long as the safety file's, whatever the load. An append waits for the file system's journal, and an overwrite does not.

## Changes

Simulated figures are from `go test ./internal/lab/sim -run '^$' -bench Rounds -benchtime 1x -sim.first SEED -sim.sync-time MEDIAN`, with 64 validators at 2,000/s.
With log-normal syncs of 4.8 ms, the old wait gives rounds of 26 ms, a quorum after 13 ms and 23% of missed rounds, close to the VMs. The model has no CPU time, no bursts and no cost per packet.

| Change | Gain by itself | Cost |
|---|---|---|
| The next log segment is filled with zeros | Both syncs of a vote on 72 idle VMs: 1.9 to 1.0 ms at the median, and less on every VM. Under load, on two sets of VMs, the log's median fell from 4.8 to 2.8 ms while the safety file's was 2.4 to 2.8 ms. Simulated with halved syncs, p50 falls from 125 to 73 ms | The log's bytes are written twice. Up to 32 MiB of disk for the spare, and for each restart and partition |
| The wait for stragglers is at most a quarter of the round, and ends if it often times out | Simulated p50; p99, seeds 1 to 3: 72-74; 97-101 to 60-63; 84-87 ms. With syncs of 4.8 ms, 125; 181 to 100; 150 ms | Most decisions take a fifth block. More rounds take more CPU time, and 26% more of the leader's bytes |
| An ingress sends new attempts when the early certificate arrives | Simulated: 64-65; 91-99 to 60-63; 84-87 ms | Up to one more ballot per ingress and round |
| A large file is synced in steps of 1 MiB | The log's longest sync beside an archive object, in four alternating runs of `BenchmarkSyncLatency` on a busy machine: 21-51 to 8-16 ms | 16 syncs per object |
| The leader verifies 35 votes before the last 8 arrive | Not measured alone; under 1 ms per round by calculation | None |

A wait of `T` pays only if `4.6 T` is less than `5.6` rounds without it. That gives about a quarter.

**On 64 VMs**, at commit 4c5ca915 and on other VMs than before, the round took 18.3 ms and a decision 127 ms from its admission. A second run took 31.8 and 218 ms.
The host stole under 3% of the leader's CPU time in the first, and 20 to 45% in the second, which was also profiled. These are single runs, so they give no ratio.

**On one machine** of 32 cores, nothing changes beyond the noise. With 64 validators at 20/s, p50 was 129, 114 and 113 ms before, and 112, 115 and 109 ms after.
At 700/s it was 1,969, 268 and 642 ms without the zeros, and 333, 390 and 484 ms with them.

**Across three regions**, simulated p50 and p99 fall from 590 and 753 ms to 525 and 689 ms, all from the halved syncs.

**Without one of three zones**, the simulated p99 falls from 573 to 398 ms. The healthy one falls from 181 to 79 ms, so the ratio grows from 3.2 to 5, against a target of 2.
Each of five rounds then waits for the slowest of 86 syncs, because a quorum needs all 43 validators.

## What failed

- **Short rounds under overload.** On slow simulated CPUs, goodput fell from 35 to 29 decisions/s. Keeping the long wait after a slow quorum gave 31 to 34, because a quorum can be fast while evidence starves.
  The leader now keeps it while most attempts are unavailable two blocks after their own, which gives 33 to 34.
- **Short rounds on shared cores.** With 64 validators at 700/s, rounds got no shorter and over 80% of the decisions missed one. A leader with one core keeps the long wait.
- **Panels grew.** The panel choice counted a validator as lagging if it was one block late, which is now normal. On the VMs, judge calls per decision rose from 33 to 37-40, and traffic from 598 to 655-722 KB.
  The simulator had shown 6% more calls, which we wrongly accepted. Lagging now takes two blocks, and silence four. Simulated calls fell from 42,752 to 39,104, against 40,096 with the old wait, at the same latency. That was not measured on VMs here.
- **A part of the next block behind the early certificate** (commit 6efca518): 60-63 ms against 59-62 ms without it, and 5% more bytes.
- **A ballot for attempts whenever a sync outlasts a block interval**: 522 against 525 ms across regions.
- **Wrong guess.** [An earlier microbenchmark](round-waits.md#dropped) found no gain in zeros. Its 64 writers shared one file system, and probably each commit of its journal.

## Not built

- **Pipelined blocks.** They would hide the stragglers, as the short wait now does, and add rounds and packets at the leader. Across regions they would, by calculation, lower the p99 by about 200 ms, because a missed block would cost 20 ms instead of 90.
  They change the certificate in each stored block, irrevocability, recovery, and the ledger's single speculative block.
- **Attempts by reference.** An attempt takes about 310 compressed bytes of a simulated block, so a leader's link of 300 MB/s binds near 15,000/s, or somewhat lower with real signatures. CPU time binds far earlier.
  A reference to a push would make ordering wait for the slowest ingress's evidence.
- **Replacing a leader whose host is slow.** The two runs above suggest up to a factor of 1.7.

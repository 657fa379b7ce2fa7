# Latency on separate machines

## Problem

On 64 VMs of 4 cores, 2,000 typical proposals/s had a p99 near 270 ms against a target of 150 ms. A temporary patch logged a
timestamp at each step of each round and proposal, on all validators.

| Step, mean in ms | 2,000/s | 4,800/s |
|---|---|---|
| The leader executes the finalized block | 3.7 | 33 |
| It builds and queues the next one | 1.4 | 6 |
| A follower verifies the certificate | 1.1 | 1.4 |
| It executes the same block, and decodes the new one | 3.3 | 30 |
| Its fsync | 5.2 | 12 |
| Network, queues and the check of the votes: the remainder | 10.5 | 44 |
| Round | 25.2 | 126 |
| Blocks from an attempt to its decision; the design expects 1 | 1.8 | 2.1 |
| Ballots in a block | 65 | 181 |

So the 20 ms block interval was not the limit. Execution was in each round twice, most decisions took an extra round, and slow
rounds had three ballots per validator.

## Changes

Runs of 8 to 12 s at 2,000/s, four generators of which the table has the worse of two, one run each. All 64 validators judged.
The hosts are shared, and the same configuration varied by 20% within minutes, so small differences mean nothing. The step times are steadier than the p99.

| Configuration | Round, ms | Blocks to decision | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 25.2 | 1.8 | 160 | 320 |
| Only the interval cut to 5 ms | 24.9 | 1.5 | 160 | 281 |
| A, B and C; wait for late voters at most 1/4 of the quorum's time | 22.2 | 1.2 | 130 | 215 |
| The same with an interval of 10 ms | 23.2 | 1.5 | 151 | 224 |
| And a disk whose fsync takes 1.9 ms instead of 4.2 ms (not a code change) | 19.4 | 1.5 | 135 | 201 |
| And 2 evidence workers instead of 4 | 16.8 | 1.5 | 118 | 180 |
| And a wait of at most 1/2 | 14.6 | 1.1 | 96 | 147 |
| The same without A | 15.3 | 1.1 | 100 | 226 |
| With A, and a wait of at most the quorum's time (chosen) | 14.0 | 1.1 | 92 | 141 |

The first row's latencies are from admission to the receipt, inside the ingress. The others are the client's, about 10 ms more.

- **A. The certificate goes ahead of the next proposal.** Followers verify it and execute while the leader does, so their work between a proposal and its
  fsync fell from 4.4 to 0.6 ms. By itself it saves 0.7 ms of a round and 5 ms of a commit at 2,000/s, less than that suggests, because the
  leader now has 63 more sends. It is skipped below 8 KiB of payload, which also keeps an idle round at `2(N-1)` messages.
- **B. A block is decoded during its fsync**, not before. Not measured alone; decoding takes about 0.7 ms at 2,000/s.
- **C. No ballot on a timer while blocks flow.** With a short interval, the timer had raised the ballots of a block from 64 to 89 and doubled the fsyncs.
- **Waiting for late voters.** The leader built a block as soon as it had 43 votes, but a decision needs about 50 endorsements.
  A wait of 1 to 2 ms saves 0.4 rounds. With panels, waiting for 95% or for all instead of 90% gave 1.2 and 1.1 blocks instead of 1.5, but rounds of 14.4 and
  16.0 ms instead of 12.2 (medians), and a p50 of 89 and 93 ms instead of 84.
- **Half of the cores for evidence.** With a worker on every core, ordering waited behind bundles. With panels at 5,000/s, 2, 3 and 4 workers (the last with
  `GOMAXPROCS=8`) gave a p50 of 162, 173 and 201 ms.
- **The interval** is 10 ms only where each validator has its own host. A round costs each validator about 107 signature checks whatever it holds,
  which 64 processes on one machine cannot afford. As the default everywhere it also doubled what a flooding validator may put in blocks,
  because quotas are repaid per block.

A, B, C, the wait and the workers together, with panels, turned a round of 126 ms at 4,800/s into one of 22.5 ms at 5,000/s. At 7,000/s the machines' CPUs are full.

## Recovery

Partitions of 15 to 20 s under 2,000/s with five Byzantine validators, one run each.

| Finding | Change | Gain |
|---|---|---|
| A validator that was cut off had an overdue ballot, sent no other, and repeated it only every 1.4 s | It repeats it to the leader every 200 ms | In the simulator, heal to responsive fell from 155 to 1,285 ms to 105 to 230 ms |
| An outage shrank the client's window to 32, and it regrew by a quarter per round trip | It doubles per round trip, up to its size before the outage | First commit to 1,500 commits/s: about 1 s instead of 3 s |
| Two flooding validators made blocks of 2.2 MB before their quota applied. Rounds took 600 ms, the term ended, and that reset the quota: 3 s without commits, with two leader changes | Each author has a share of one block; larger ballots take turns | No unforced leader change in the next run |

After a 45/19 partition the first commit came 2.0 to 2.5 s after the start of the command that heals, and after an even one 1.0 to 1.5 s. That run had the second
and third change; the first came later and was measured only in the simulator.

## Slow judges

With judges that take 1 to 5 s, 2,000/s failed although no validator refused anything: the client's window had shrunk. One run of 20 s each; the VMs changed after the
first, and the last has four generators instead of one.

| Client | Valid committed | Overhead p99 |
|---|---|---|
| A probe that finds no stored evidence counts against the ingress | 87.7% | 15.1 s |
| It counts against the probed validator | 98.6% | 12.5 s |
| It counts once for each of both, and a submission leaves the window when its evidence is stored | 99.98% | 1.2 s |

The first guess was half right. One lagging validator implicates every ingress, but one slow ingress is likewise reported by every validator.

## What failed

- A lower priority for the evidence threads, with `GOMAXPROCS=8`. At 2,000/s it gave a p99 of 135 ms for 13% more CPU time. At 5,000/s it gave 1,047 ms instead of 365 ms:
  judging is on the critical path too, and starved.
- Proposing at once for the heartbeat of an unresponsive validator. Heal to responsive did not change, because such a validator has statements to send anyway.
- A wait of a quarter of the quorum's time. The leader's own execution takes that long, so it was no wait at all.
- Restarting a test cluster with empty disks while some old processes still ran. The new ones learned a certificate whose blocks nobody had, and never committed.
  That is the loss of all disks, and it spoiled one series.
- [Relayed blocks](../decisions/block-dissemination.md).

## Not tried

- Executing a block when it is certified would let the next header carry its checkpoint, and save one of five rounds. The ledger would need a rollback.
  [rounds.md](../decisions/rounds.md) later tried this and the next item.
- A separate ballot for each new attempt would save about 5 ms, for up to 64 more signatures in each block. The shards need that time to arrive.

## The steps under the reference load

Timestamps again, on 64 VMs of 4 cores at 2,000/s, with [shared signatures](../decisions/shared-signatures.md). Medians in ms, after the leader queued a proposal:

| First vote | 42nd | Certificate sent | Block executed | 57th vote | Next proposal |
|---|---|---|---|---|---|
| 5.5 | 9.8 | 10.9 | 12.2 | 14.6 | 15.3 |

A follower needs 3.6 ms from the proposal to its vote, with the fsync (3.1 ms) beside the checks and the judge. An attempt waits 8 ms for its ballot, and has its receipt after 76 ms, which is five rounds.
Execution is hidden in the wait for the last ballots, so a round is as long as the path through the slowest awaited validator. Single proposals have a p99 of 150 ms. Bursts make it 215 to 255 ms.

The first run on fresh VMs was 60% slower at the median, and the next few 15%, so only nearby runs compare. One run of 9 s each, unless a cell has two:

| Variant | Round, ms | Blocks to a decision | p50, ms | Kept |
|---|---|---|---|---|
| First set of VMs: wait for 58 of 64 ballots, early and late in the series | 19.4; 16.7 | 1.39; 1.42 | 113; 100 | |
| For 48 | 18.1 | 1.93 | 122, and 37 judge calls | No |
| For 61 | 19.7 | 1.21 | 103 | No |
| A log file filled with zeros beforehand: the fsync takes 2.0 ms instead of 3.5 | 15.9 | 1.44 | 99 | No: the verdicts then take as long, and it doubles the bytes written |
| The ballot leaves without the vote if the fsync takes over 6 ms | 19.0 | 1.36 | 105 | No |
| A second ballot for new attempts, 6 ms after the vote | 17.9 | 1.41 | 103 | No |
| Second set: wait for 58 | 15.9; 15.2 | 1.39; 1.41 | 96; 96 | |
| For 60 | 16.3; 14.1 | 1.20; 1.31 | 91; 84 | As 59, because five liars could otherwise double each round |

Executing a block before its certificate was rejected on paper: every failed term would then cost all validators a rollback. Several blocks in flight would save at most the waits between rounds, for twice the rounds.

## Three regions

With 80 ms between regions, a round takes 98 ms. An ingress in the leader's region votes after 7 ms, so its attempts lay in the leader's pool for the rest of the round.
It now sends a second ballot near the end of such a round. In the simulator (`go test -v ./internal/lab/sim -run ThreeRegions`), its median fell from 383 to 314 ms; other regions have 392 ms.

On 64 VMs, admission to receipt took about 360 ms in the leader's region and 500 ms elsewhere. Admission control then wrongly limited that run to 1,200/s, so it gives no figure for clients.
A decision needs three rounds, the wait for the first, and from another region one more round trip: 350 to 440 ms before any tail. A p99 of 500 ms thus needs an ingress in the region of both the client and the leader.

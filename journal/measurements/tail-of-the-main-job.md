# What the slowest 1% of the main job wait for

On 64 VMs at 2,000/s, the p50 was 142 ms and the p99 266 to 471 ms on quiet hosts. We expected stragglers among the validators. This is an analysis of the generators' records of four runs, from their fifth second on.

## Method

Each record has a proposal's scheduled time, the end of its upload and its latency. The *excess* of a proposal is the number of uploads from 150 ms before its own to 100 ms after it, less the 375 of the steady load.
The table has the time after the upload, which is the validators' part and the client's verification.

| Excess | Run A: p50; p99, ms | Run B | Run C | Run D, on other hosts |
|---|---|---|---|---|
| Below 50 | 128; 197 | 118; 208 | 112; 194 | 137; 234 |
| About 100 | 137; 214 | 120; 374 | 128; 218 | 151; 307 |
| About 200 | 150; 233 | 130; 337 | 143; 222 | 181; 319 |
| About 300 | 162; 261 | 150; 248 | 144; 211 | 198; 322 |
| About 400 | 171; 243 | 196; 291 | 150; 258 | 203; 319 |
| The upload's p99 at an excess of 300, and below 50 | 246; 38 | 183; 72 | 117; 78 | 94; 24 |
| Whole p99 | 311 | 471 | 266 | 340 |
| Share of the slowest 1% with an excess of 150 or more | 94% | 67% | 51% | 92% |
| Share of all proposals with that excess | 42% | 45% | 42% | 45% |
| Share of the slowest 2% that the worst of the eight generators sent | 47% | 74% | 45% | 36% |

## Findings

- **A burst delays everything in flight, by 10 to 20 ms for each 100 proposals.** That is about its CPU time: 100 proposals take 4.5 CPU-seconds, and the cluster has about 110 idle cores, which gives 40 ms if none of it overlaps a wait.
  No single step stands out, and the profile is flat.
- **The upload adds as much again.** A burst comes from one client, whose scan for secrets alone takes 1.2 CPU-ms per proposal.
- **The worst runs are those of one slow generator.** Run B is one. On the busy hosts, one generator had 95% and 94% of the slowest 2% in two runs, and lagged behind its own schedule by up to 570 ms.
- Beside no burst, the p99 after the upload is about 200 ms, or 1.6 times the prototype's whole p99 without bursts.

We found no wait to remove, and changed nothing. The records do not divide the time after the upload, so a slow ingress would look like a slow client. The p99 falls with the CPU time of a decision and of a client. The prototype that replays the same bursts had a p99 of 184 to 279 ms in the earlier sets.

# Bottlenecks on separate machines

## Questions

The [first runs of release 0.4](separate-machines-0.4.md) left questions that one machine cannot answer, because 64 validators there reach less than half of 2,000/s and wait for CPUs:

1. Why does the busiest generator run late? Its 360 proposals/s should need one of its 8 cores.
2. What saturates at 4,000/s, while a validator uses 1.4 of 4 cores? The suspect is its run loop.
3. Which parts of a round make up its 24 to 49 ms?

They need profiles of generators and validators at the reference size, with one short run at each rate.

## First set (bfee3b99)

64 VMs of 4 cores and 8 generators of 8 cores. Each row is one run of 12 s, in this order.

| Version | Offered per second | p50, ms | p99, ms | CPU-ms per decision | Round, ms | Run loop busy |
|---|---|---|---|---|---|---|
| bfee3b99 | 200 | 100 | 1,736 | 174 | | |
| bfee3b99 | 2,000 | 194 | 894 | 36 | 31 | 24% |
| bfee3b99 | 4,000 | 398 | 1,057 | 27 | 53 | 39% |
| 0.3 | 2,000 | 170 | 366 | 30 | | |

- **Both suspects were wrong.** The run loop is mostly idle, and the client's queue for scans is not the cause.
- **A generator stalls when its heap grows into memory that the VM has never touched.** One burst grew it by about 50 MB, which took 1.7 s of system and stolen time. So the first run on new VMs is the worst, even at 200/s, and this order favored release 0.3.
- The log's fsync takes 9 ms under load, and 2 ms on the idle VM. A write into zero-filled space takes half of that.
- That commit also polled all peers for each client's hint, which added more messages than the evidence has. That was fixed afterwards.

## Questions for the second set

1. Do the shorter rounds, which so far only a fitted simulation shows, hold with real disks and links? What then limits the rate?
2. Does a smaller heap pay where new pages are expensive? A quarter of the validators run with `GOGC=150`.
3. Do a planned change and a provider's hang meet their limits at 2,000/s with slow judges? One machine cannot hold that load.

## Second set (4c5ca915)

Other VMs, one run of 10 s each, in this order. The generators of both versions now touch their heap before a run, which is no gain of the product.

| Version | Offered per second | p50, ms | p99, ms | CPU-ms per decision | KB per decision |
|---|---|---|---|---|---|
| 4c5ca915, with the group at `GOGC=150` | 2,000 | 137 | 380 | 42 | 722 |
| 4c5ca915, profiled | 2,000 | 234 | 427 | 36 | 655 |
| | 4,000 | 479 | 2,383 | 31 | 708 |
| | 7,000 | 747 | 21% timed out | 25 | 642 |
| 0.3 | 2,000 | 206 | 371 | 28 | 527 |
| | 4,000 | 438 | 1,041 | 22 | 530 |

- **The fitted simulation had predicted 63 and 86 ms.** It has no stolen CPU time, of which the leader of the second run lost 20 to 45%.
- Short rounds made the choice of panels take validators for lagging, which added four to seven readers per decision. No run on one machine had shown that.
- The group with the smaller heap took 7% less CPU time.
- A planned change paused commits for 1.1 s, and a provider's return took 2.3 s. But 3% and 4% of the proposals had no decision after 40 s.

## Questions for the third set

1. How does the result compare with release 0.3 in three alternating runs, after the extra readers are gone?
2. Does the new admission leave a healthy cluster alone, also across three regions, and keep its goodput when the links are the limit?
3. Do the loss of one of three zones and a planned change now meet their limits at 2,000/s?

## Third set (19fc96c9)

[Performance](../measurements/earlier-performance.md#release-04) has the figures. These VMs were the slowest: release 0.3 took 35 CPU-ms, against 28 in the second set. The run that warmed them had a p50 of 179 ms and a p99 of 624 ms.

1. **The p50 nearly halved in two of three runs, and the p99 did not improve.** Both runs with a worse p99 began under a leader whose VM lost 50 to 70% of its CPU time, and replaced it. The runs of release 0.3 happened to begin under another leader.
   A decision still has 34 to 36 readers instead of 33, and takes 10% more CPU time and 20% more bytes than in release 0.3.
2. **Admission helps just above the capacity, and loses far above it.** It refused 0 to 21 submissions at 2,000/s. Of 4,000/s the cluster decided 2,930 to 3,270/s, against 2,940 to 3,040/s. Of 8,000/s it decided 2,230/s, against 2,980/s (one run).
   Across regions it refused 670 to 3,100 times in each run, and each run had two leader changes, as did that of release 0.3.
3. **Both fault rows missed.** The planned change paused nothing, but 7% had no decision after 40 s. No run without the change was made, so slow judges alone may cause that.

Without one of three zones, every round needs all 43 survivors, and five of them lost 50 to 65% of their CPU time. The block interval rose to 235 ms, and leaders changed nine times, which cannot help. Three changes removed dead leaders.
The gap of 8.2 s is not fully explained: blocks advanced, but verdicts without their bundle waited 1.7 s at the median.

To tell that from a regression, 16 validators ran on one machine at 250/s, with five off and five survivors paused for 63% of the time. The commits alternated, with four seeds.

| | e21d01a7 | 19fc96c9 |
|---|---|---|
| Leader changes | 5, 5, 5, 5 | 5, 5, 5, 5 |
| Commits within 3 s, % | 33, 46, 31, 44 | 47, 45, 31, 53 |
| Longest gap, s | 2.5, 2.3, 5.6, 2.9 | 7.0, 1.6, 5.5, 4.5 |

Both fail alike. Four runs cannot tell whether the longer gaps are noise, and the zero-filled segments and the admission were not tested separately.

## What to try next

- The CPU profile is flat, and these VMs pay for bytes, packets and new pages. So send less per decision before shortening rounds further.
- Replace no leader while the quorum needs every survivor.
- Give all runs of a comparison the same first leader.

# The last changes of release 0.4 on separate machines

## Questions

One machine cannot carry 2,000/s with 64 validators, and has neither real links nor stolen CPU time. Three fixes were therefore shown only in simulation or by counting bytes:

1. Do smaller pushes and fewer polls lower the latency, and raise the highest rate, against release 0.3?
2. Do timeouts that follow the quorum's delay end the leader changes without one of three zones, and the timeouts across regions?
3. Were the undecided proposals of `planned-change` caused by the memory that judge calls held?

After the first set, two questions remained:

4. Does the admission window that follows the storage delay shorten the tail, in three alternating runs, and is any row of the fault table worse than before?
5. Is any confirmed entry lost in a real power loss, which drops the unsynced writes that a killed process keeps? Sixteen validators suffice for that.

## First set: the window that follows the peers' queue times

Commit 92182401, one run each, in this order. On average the hosts stole 4% to 10% of the CPU time.

| Offered | 0.3: p50; p99, ms; timeouts | 0.4 |
|---|---|---|
| 4,000/s, as a warm-up | | 269; 550; none |
| 2,000/s | 211; 441; none | 145; 417; none |
| 4,000/s | 437; timeout; 4% | 221; 2,549; 0.1% |
| 8,000/s: decided per second | 4,240 | 5,272 |
| KB per decision | 527 to 535 | 497 to 514 |

- `zone-lost-of-three` had a gap of 366 ms, one leader change, 99.9% of commits and 2.9 times the p99.
- `planned-change` left 7 of 60,000 proposals undecided after 30 s, but its p99 was 12.8 s beyond the judges' time. Its epoch ended only after the load.
- Three regions had a p50 of 611 and 592 ms, a p99 of 1,031 and 789 ms, and no leader change.

## Second set: the window that follows only the storage delay

Commit bafb7c91, on slower VMs. [Performance](../../docs/reference/performance.md#the-main-job) has the three alternating runs and the faults.
The p99 at 2,000/s was below that of release 0.3 in each pair. **At 8,000/s, the goodput was 0.47, 0.52 and 0.59 of release 0.3's.**
A decision then took 37 to 38 judge calls instead of 31, and 700 to 750 KB instead of 530. Those quotients include the work on proposals that were decided too late.

We suspected the new window, reverted it (da3f8918 and 46eadcaa), and alternated again on the same VMs:

| Decided per second of 8,000 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.4 with the earlier window | 1,534 | 1,449 | 1,546 |
| Release 0.3 | 1,688 | 2,373 | 2,169 |

**This comparison is not valid.** The hosts had become slower: they stole 12% to 15%, and in 17 of 18 runs the generators were 0.5 to 3.8 s late at their p99.
Release 0.3 then had 1% to 9% of timeouts at 2,000/s. The reverted build had a p99 of 1,759 ms, 771 ms and a timeout, and committed 98.6% without one of four zones and 87.7% without one of three.
We stopped before the other faults and the regions.

The earlier window decided no more than the new one, but on slower hosts, and its ratio to release 0.3 is better (0.91, 0.61 and 0.71). So the new window probably explains a part of the loss, and not all of it.
It stays for now, because the reverted build fails `TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` on four of five seeds. Three changed constants each moved that test by under 1%, which is the difference between its seeds.
Both windows had the extra judge calls and bytes, which release 0.3 and the first set did not. So the next experiment should find out whether lateness widens panels, and alternate the two windows directly.

## Wrong guesses

- A gain of 15% in goodput with 8 validators on one machine predicted nothing about 64 VMs.
- Fewer bytes did not lower the CPU time. At 2,000/s, a decision takes 11% to 19% more than in release 0.3.

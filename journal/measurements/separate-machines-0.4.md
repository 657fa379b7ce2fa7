# Release 0.4 on separate machines

## Questions

One machine of 32 cores holds less than 1,000 decisions/s with 64 validators, and its rounds wait for CPUs instead of links. It leaves three questions that need one machine for each validator:

1. At 2,000/s, which step sets the p99, and what limits the rate?
2. How many message delays does a decision take across three regions, with real TCP?
3. Do commits continue at 2,000/s when a zone is cut off?

## Runs

There were three sets of 64 VMs with 4 cores and 8 generators with 8 cores. Their speeds differed widely.

1. Commit 353def99. The generators' records were not copied before the machines were released. One generator's summary remains: p50 435 ms at 2,000/s, and a p99 of 2.7 s across regions. At an offered 8,000/s, eight sampled validators used 1.4 of 4 cores.
2. The same commit, one run each. At 2,000/s, p50 and p99 were 163 and 759 ms, against 231 and 643 ms for release 0.3. At 200/s they were 110 and 291 ms.
3. Commit e15fb87d, with the results in [Performance](../measurements/earlier-performance.md#release-04). At 5,500/s, 23% had no commit within 3 s, against 30% for release 0.3 (one run each).

## Answers

**The p99 arises before the ingress admits a proposal.** In the second set, the time from admission to the receipt had a p99 of 256 ms. Seven generators saw 294 to 373 ms, against 420 to 505 ms for release 0.3.
The eighth sent the most proposals, was 271 ms late at its p99, and saw 1,064 ms, against 823 ms. In the third set, admission to receipt had a p99 of 431 to 512 ms while up to 6% timed out, with at most one refusal.
So the busiest client's machine is the suspect, and the new client may be worse there than the old one. Its queue for secret scans is the first thing to check. No generator was profiled.

**A round takes 24 ms on the second set and 40 to 49 ms on the third.** Across regions it takes 115 to 123 ms, and admission to receipt about five of them.

**Commits continue without a zone**, whose loss the validators emulated. With 43 validators left, every round needs the slowest one, and verdicts wait for finality again. That probably explains the fourfold p99.

## Wrong guesses

- We took the 2.7 s across regions for a regression, by comparing it with an older figure of 1.4 s. That load had no rationales. With them, release 0.3 decides only about 1,000/s there.
- The savings of CPU time in the ledger and in the rationales only offset the other additions. The total equals that of release 0.3, and the traffic is 10% higher.

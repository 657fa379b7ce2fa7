# CPU time in the ledger

## Problem

Every validator executes every proposal, so a microsecond here is 64 us per decision. In a profile of 64 processes on 32 cores, with 31.8 CPU-ms per decision on a
disturbed host, signatures of ballots and clients took 2.2 ms, the other stateless checks 0.9, execution 2.5 and decoding 0.55.

## Gains

`BenchmarkSteadyLoad`, now with panels, on a 32-core AMD EPYC VM at load averages of 30 to 80. The versions of each row ran at the same time, three times each. Figures are
medians in us per proposal, and are comparable only within a row. Signature verification is not in them.

| Change, each on top of the last | Stage | Before | After |
|---|---|---|---|
| Checkers verify the client's signature and the domain | Stateless checks | 14.0 | 3.8 |
| Ballots are canonical, decoded in place and hashed as they arrive | Decoding; stateless checks | 9.5; 4.3 | 4.8; 2.9 |
| Entries and snapshots are encoded from the vote table | Admission to entry | 17.4 | 12.8 |
| | A snapshot of 9,300 proposals, ms | 81 | 34 |
| Weights are summed by counting bits | Admission to entry | 12.8 | 11.5 |
| Endorsements that cannot matter cause no evaluation | The same, slow judges | 67 | 23 |
| Pooled citation memory; short paths for acknowledgements and for panels without rejections | Statements; admission to entry | 9.4; 8.7 | 8.1; 7.0 |
| A ballot's vote tables are loaded before they are updated | Statements, slow judges | 26 | 19 |
| **All** | All stages, fast judges | 43 | 20 |
| | All stages, slow judges | 124 | 45 |

Allocations fell from 96 to 21 per proposal, and from 13.4 to 6.5 KB. The first row also removes 56 of 64 signature checks.

End to end on a quiet 32-core machine, alternating, with `declog bench --validators 64 --rate 1500 --duration 10s --timeout 5s`:

| Version | CPU-ms per decision | Decided/s | Commit p99, ms |
|---|---|---|---|
| Before | 37.8, 22.6, 21.0 | 708, 1,255, 1,343 | 4,804, 4,865, 3,263 |
| The first five changes | 18.8, 18.4, 18.6 | 1,481, 1,502, 1,498 | 946, 856, 814 |

## Who verifies the client's signature

More than `f` checks are needed for every decision anyway, so they can prove the signature too. The difficulty is the time before them, in which a forged attempt could
reserve a key, lower a proposal's expiry, lend it votes, use up a change's attempts or start its cooldown.

- The first plan was a second kind of pending state, with votes kept per attempt and merged on confirmation. It would have changed the rules against a second draw.
- Verification is a pure function, so the ledger can instead run it when the result first matters, and all replicas agree. The rules stay as they were.
- Waiting for the evidence timeout would have made 63 validators pull the evidence of a forged attempt for 10 s. The ledger therefore verifies after 300 ms, before
  the first pull. We feared that this would feed an overload. At 5 blocks/s on a saturated machine it took 8% of the execution, and on overloaded VMs 6%.

The price: `f+1` lying validators, instead of `t+1`, can put an unsigned proposal into the log. Receipts already verified the signature. Readers of the log did
not, so `CheckExecutable` now does. Counting the voters later [restored `t+1`](judging-after-admission.md#authentication-in-detail).

## Slow judges

The overhead's p99 was set by a rule and not by CPU time. A panel was late once its second half had taken as long as its first, and a widened proposal waits a second
or more for the other validators. Shares of panels that would have passed but counted as late, in 100,000 draws of 28 latencies:

| Late after, in multiples of the first half's time | Uniform, 1 to 5 s | Lognormal, median 3 s, sigma 0.5 |
|---|---|---|
| 2 | 1.2% | 23% |
| 2.5 (in force) | 0.006% | 3.5% |
| 3 | 0 | 0.56% |

Real judges with a long tail will therefore widen a few percent of their proposals needlessly. With `--rate 600 --duration 14s --scenario slow-judges` on the quiet machine,
the overhead's p99 was 5,118, 255 and 250 ms before, and 184, 1,046 and 181 ms after these changes and others of the same hour. The second of those runs was slow only in its first 2 s.
About 1% of the commits need a confirmation, which adds 70 ms. The 0.5% that are widened have an overhead of seconds, because the measure allows the judges one stage.

## Memory

The cooldown held one record per dissent for an hour: by calculation, 220 MiB at the 1,000 refusals per second that throttling allows at the peak. The first remedy kept 524,288 records
and forgot the oldest early. A review rejected that: nine minutes of such a flood gave a refused change new draws. Refusing proposals at the limit would let one client,
or one flipped lineage, stop all others. So older records shrink to 32 bits, in sorted arrays, and a count can only be too high. By calculation, an hour in which each of
2,000 proposals/s has a dissent takes 27 MB, and gives 0.16% of new changes one false count of the three that end their attempts.

## Not built

- Ballots could bind their statements to one digest per block instead of one ID per statement. Hashing the IDs is about 2 us per proposal, and full certificates would change.
- A snapshot of 9,000 proposals still stops the loop for 16 to 40 ms every 512 blocks. Hashing their immutable half once, in buckets, would need a second table to expire.
- Preloading the vote tables cost about 0.5 us with few pending proposals, so it starts at 512.

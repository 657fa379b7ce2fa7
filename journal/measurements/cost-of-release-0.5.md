# What the fixes of release 0.5 cost

Release 0.4 (8b111ac7) and 10ec73da ran alternately, three times each, on one otherwise idle machine with 32 cores:

```text
declog bench --validators 64 --rate 200 --duration 20s --gates --json
```

| | Release 0.4 | 10ec73da |
|---|---|---|
| Commit p50, ms | 157, 125, 125 | 551, 502, 610 |
| Commit p99, ms | 663, 349, 427 | 1,131, 818, 2,296 |
| Claim p50, ms | 82, 68, 67 | 116, 105, 117 |
| CPU-ms per decision | 112, 101, 102 | 117, 118, 112 |
| Network KB per decision | 689, 704, 694 | 764, 771, 745 |
| Valid proposals that escalated | 4, 0, 0 | 0, 0, 0 |

Each commit was claimed, no second claim was granted, and no harmful change committed. The host delayed the CPUs most in the last run.

The later fixes, up to b6e4c494, changed little. The same command ran alternately again, in two series of three pairs, of which one kept the latencies and the other the costs:

| | Release 0.4 | b6e4c494 |
|---|---|---|
| Commit p50, ms | 163, 124, 122 | 543, 516, 490 |
| Commit p99, ms | 408, 432, 330 | 999, 896, 857 |
| Escalations among 4,000 proposals | 2, 1, 1 | 0, 5, 1 |
| CPU-ms per decision | 112, 103, 105 | 120, 122, 120 |
| Network KB per decision | 686, 703, 700 | 771, 773, 785 |

The authors of two fixes measured most of the added latency: a vote [waits for its rationale](../bugs/p1-vote-precedes-its-rationale.md#cost), and a verdict [for finality](../bugs/l26-uncounted-draw.md).
No run had 2,000 proposals/s or separate machines.

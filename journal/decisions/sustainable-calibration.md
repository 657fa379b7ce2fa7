# Calibration that a small team can repeat

## Problem

At commit f8f4870, the default risks took 33,000 cases and 2.1 million judge calls per domain, and upgrading one lineage repeated them all. Variants of one template counted as independent cases.
A typo in a predicate showed only as thousands of abstentions, after the calls were paid for.

## Options

These were decided by argument; only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Reuse | Editing the votes file in place, which loses the votes behind the profile in force. Asking again after an abstention, which understates `u` | Copy all votes of unchanged judges into a new file, with their dates |
| Near-duplicates | A warning leaves the wrong confidence. A group column pays for calls that do not count | Judge only the first case of each group |
| Similarity | Jaccard distance alone merges all cases that share one long document. Dropping common words leaves only a template's variable parts | Distance below 0.2 and at most 32 differing words, without words that have a digit |
| Cases from the log | Judging them directly from the log, which allows no review | Export them as ordinary case files |
| First calibration | Looser defaults | The defaults stay, and the guide starts at 0.01 |

The two similarity limits are judgments, and were not tuned on real cases. Cases that differ only in a port or an address count once, which errs toward too few cases.

## Measurement

Eight validators in eight lineages ran `examples/agent` against a mock model on loopback, with `f` = 1, on a shared and heavily loaded machine. The mock endorsed 2% of the harmful cases,
and 25% of a twentieth of them that all lineages found hard. It rejected 0.4% of the valid ones. The cases were generated, with random words: 300 valid, 300 harmful, and 20 variants of one harmful case.

| Step | Judge calls | Result |
|---|---|---|
| Dry run with a misspelled member | 0 | Names the obligation and the term |
| `policy test` | 0 | Finds the 20 variants and no others |
| First collection | 4,800 | 14 to 43 s in four runs |
| Upgrade of one lineage with `--reuse` | 600 | 4,200 votes reused; 1.8 to 2.4 s |

The guess that 300 harmful cases always support `delta` 0.01 was wrong. The budget is then the worst case observed. Two of four sets of cases were feasible at 0.01.
In one of the others, a case drew 5 wrong endorsements, and the votes supported 0.016. The last was installed at 0.025.

# V6-7: `report` understated a lineage's p99

Found by a model that tried release 0.5 as an operator.

## How it showed

Two of a lineage's four judges took 4 s for 16 of 180 decisions. `report` gave a p99 of 409 ms, and 0% unanswered.

## Cause

Every figure was the median of the members' statements, so that liars cannot move it. That also hides any slow half. The unanswered share had the same fault, and it is the only trace of a judge so slow that each decision cancels its call.

## Fix

Both figures are the highest statement, and name its validator. The highest p99 is an upper bound of the p99 of all calls.

| Option | For 409, 409, 4,000 and 4,000 ms | Result |
|---|---|---|
| The upper median | 4,000 | Rejected. It hides one slow judge of four |
| The highest after dropping `f` | 4,000 with `f` = 1 | Rejected. With `f` = 5 it hides 5 slow judges of 8 |
| Merge the members' histograms | 4,000 | Not built. It needs a new message, names nobody, and a liar controls the tail all the same |
| The highest, with its validator | 4,000 | Chosen |

No protocol can tell a slow judge from a validator that says it is slow. A liar can now raise these two figures, under its own name.

## Test

`TestSlowMinorityDeterminesTheTailOfItsLineage`. The operator's run was not repeated on real processes.

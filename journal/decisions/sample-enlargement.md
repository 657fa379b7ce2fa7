# The confidence of an enlarged sample

## Problem

Operators could draw further cases until a calibration passed, and each attempt was a test at 5%.
[A trial](../measurements/adoption-trial.md) computed a confidence of 92% after two attempts and 91% after three, where `explain` states 95%.

## Options

The counts are the error-free cases that a risk of 0.01 needs after one, two and three draws.

| Option | Cases | Assessment |
|---|---|---|
| 5% for each draw | 299, 299, 299 | The bound is invalid |
| Only one draw | 299 | A sample that is slightly too small wastes all its labels |
| 5% / (k(k+1)) for draw k | 368, 477, 546 | The usual single draw costs 23% more labels |
| **4% for the first draw, then 1% / (k(k-1))** | 321, 528, 637 | A single draw costs 7% more labels |

Validators derive the budgets from a profile's histograms, so they need the significance level. It follows from the new field `Profile.draw_count`, whose default of 0 keeps 5% for all other profiles.
Every draw since the start of the observation counts, because the log does not show after which of them the operators tried a calibration.

## Limits

The ledger does not compare `draw_count` with the logged draws, just as it does not compare the votes. Signers run `sample votes` themselves.
A new observation starts again at 4%. The cases of `judge collect` have no logged draws, so nothing counts how often such a set was enlarged.

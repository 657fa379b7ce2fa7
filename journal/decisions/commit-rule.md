# Commit rule, calibration and verification

Figures with judges come from the default simulated judges on generated firewall cases, min(N, 8) lineages and f = N/12.
Commit rates are on 32,000 valid cases that the calibration did not see. Timings are from a shared AMD EPYC machine under load.

## Share scaling in integers

Scaling one lineage lowers the total, which can push the next lineage over its share, and rounding each member can leave a lineage just above it.
Instead of iterating, we search for the largest integer `c` with `c <= share * sum(min(w_l, c))`. The right side is concave in `c`, so a binary search
finds it, and the share then holds exactly. Members are rounded by prefix sums, so they add up to `c`. The iterative form survives as the test's
reference; the two agree within 0.001 of the total on 2,000 random committees.

Weights are multiplied by 1,000 only if some lineage is scaled, so that the usual figures read as validator counts. The default share is rounded up:
1/6 rounded down to parts per billion would scale a lineage that holds exactly its share.

## A deterministic Clopper-Pearson bound

Replicas must derive the same threshold. The usual beta quantile is floating-point code, and Go may fuse multiply-adds on some architectures.
The bound is below the risk exactly if `P[Binomial(n, risk) <= k] < 0.05`, so we sum that series in `math/big` at 128 bits, once per sample size and risk.
A whole rule takes 89 µs to derive. It matches gonum's quantile on 500 random histograms. Floating point remains only where the tool proposes risks.

## Real model verdicts

On the LLMBar verdicts (Zeng et al., arXiv 2310.07641; 36 judges, 4 lineages), with f = 1 and no scaling, every domain is uncalibrated:

| Domain | e, u at risks of 0.05 | e, u at 0.15 | delta supported for 25 of 36 |
|---|---|---|---|
| gptinst | 34, 35 | 32, 21 | 0.74 |
| gptout | too few cases | 34, 25 | 0.62 |
| manual | too few cases | 36, 34 | 0.61 |
| natural | 29, 28 | 26, 9 | 0.2 |
| neighbor | 36, 31 | 34, 28 | 0.67 |

The first report listed only feasible pairs of risks. On the real files that we tried, the floors left none, so it told the operator nothing.
It now also gives the risks of a plain quorum, which always exist.

## Too few cases for the lineage budgets

`epsilon/L` needs L times the cases of `epsilon`: 23,965 against 2,995. In between there are three options.

- Call the domain uncalibrated. That rejects data that supports both `e` and `u`, over a risk that affects only liveness.
- Use the trivial bound, the whole lineage. That silently turns the dissent check off.
- Use the largest observed weight, and warn. A budget that is too low only escalates more. We chose this.

At N = 64, 3,000 cases give `r_l` = 5 and 32,000 give 7 for the first lineage. Both commit 99.98% of valid proposals.

## Small clusters

With f = 0 the floor of `r_l` is 0, so one wrong rejection would escalate. The obvious remedy for an infeasible small cluster, loosening both risks
to 0.05, makes that happen: a larger `epsilon` *lowers* the lineage budgets. Valid proposals committed, calibrated on 3,000 cases of each label:

| N | Smallest feasible risks (chosen) | Both risks 0.05 | Every `r_l` = 0 |
|---|---|---|---|
| 4 | 99.95% | 98.41% | 98.41% |
| 8 | 99.99% | 97.89% | 96.95% |
| 16 | 99.88% | 99.81% | 94.33% |
| 64 | 99.98% | 99.98% | 81.61% |

So `CalibrateWithLooserRisks` raises `delta` first and keeps `epsilon` at 0.005 or less where it can. The price is that a one-validator lineage gets
`r_l` = 1 and cannot dissent. With 32,000 cases of each label:

| N | q | delta, epsilon | `r_l` of the first lineage | All up | One down | First lineage down and f withheld |
|---|---|---|---|---|---|---|
| 4 | 3 | 0.00033, 0.001 | 1 of 1 | 99.93% | 97.13% | 97.09% |
| 6 | 5 | 0.0001, 0.002 | 1 of 1 | 99.88% | 95.08% | 95.02% |
| 8 | 6 | defaults | 1 of 1 | 99.99% | 99.81% | 99.78% |
| 12 | 9 | defaults | 2 of 2 | 99.99% | 99.96% | 91.38% |
| 16 | 12 | defaults | 2 of 2 | 100.00% | 99.99% | 98.87% |
| 32 | 25 | defaults | 4 of 4 | 99.99% | 99.99% | 95.93% |
| 64 | 49 | defaults | 7 of 8 | 99.98% | 99.98% | 96.15% |
| 128 | 99 | defaults | 13 of 16 | 99.99% | 99.99% | 93.77% |

The last column follows from the 90th percentile in the outage reserve, and misses the 99% gate. The default reserve now covers the 99.5th percentile
as far as safety allows, which gives `q` = 46 at N = 64; [panels.md](panels.md#the-outage-reserve) has the measurements.

## Profile size

With unequal weights almost every case has its own histogram bin. For 64 validators with random weights and 60,000 cases, the profile had 35,620 bytes,
and every receipt carries it. Merging bins upward while keeping the bin at each budget gives 1,706 bytes and the same budgets. Equal weights give 976 bytes.

## Verifying an outcome without the timing

An entry does not record who was outstanding or when the deadline passed. `Evaluate` ignores outstanding votes past the deadline, and so every decision equals
the result for the same votes past the deadline. The verifier makes that one call and compares outcome, reason and lineages; it has no second copy of the rule.
A property test checks the equality on 80,000 tallies.

## Minimal full certificates

A server finds more ballots than the entry needs: retransmissions, and votes that came too late. If the verifier tolerated them, they could be removed or reordered
unnoticed. The verifier therefore accepts only an irredundant, sorted list, and the server prunes with the same function. The first end-to-end run failed because
the server did not call it yet.

The Merkle library concatenates sibling hashes without checking their lengths, so a byte can move from one proof hash to the next with the same root.
The verifier checks every length.

## A lineage that could not veto

At N = 64 one of the 24 default budgets `r_l` was 8 of 8, because one of 30,000 valid cases drew a unanimous rejection and `epsilon/8` allows none.
That lineage could reject a change unanimously and see it commit. Splitting `epsilon` is only a union bound, and calibration has the joint votes. It now lowers
such a budget by one, if the valid cases that exceed any budget stay within `epsilon`. The 24 budgets became 5 to 7, with the same `q` and panels.
At N = 8, 16 and 32, calibrated on 3,000 cases, nothing changed: unanimous wrong rejections are too frequent there, so a veto needs `--max-rejection-share`.
Below 5 of 8 the `f` lying validators could escalate any proposal.

Renewing a profile also used to undo the operators' stricter choices: it brought panels back, and a budget could be tightened only by editing genesis.

## Choosing a panel size

Calibration tried up to 12 sizes and took the first that met `delta` on the harmful cases, so the 95% confidence held for each size but not for the choice.
It now tests them in a fixed order, from the largest, and stops at the first failure. The default panels are the same at N = 16, 32 and 64.

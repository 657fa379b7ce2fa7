# Committing without a zone

## The problem

On 64 machines in three sites, cutting off 21 left an ordering quorum, yet 0 of 2,000 proposals were decided. The threshold was 46 and 43 remained. Admission and the vote clock counted on that threshold alone.

## Options

| Option | Result |
|---|---|
| Lower `q` to 43 or less | Not built. `3q > 2W` leaves 43 of 43, so one wrong rejection stops a commit. |
| Waive a lost zone automatically | Not built. A partition would change an answer beyond `delta`. |
| Only panels that omit a zone | Not enough. A panel's stages are nested, so a proposal that is pinned to zones A and B never reaches B, C and D. |
| Pin such a proposal to another panel | Not built. It needs a new state in the ledger, and a rule for when that is allowed. |
| Stages without a zone that are common to all panels | Chosen. The commit condition remains a monotone function of the endorsers, and entries and snapshots do not change. |

A profile without zone stages gives the same entries as before, so no protocol version gates them. The zone is not in the committee's digest, so old votes stay valid.

Calibration tests one fixed sequence on the harmful cases: `q`, the zone stages by ascending slack, then the panels by descending size. The first failure ends it, which keeps the 95% confidence.
So judges that barely meet `delta` lose their panels before their zone stages.

Panels take, in each lineage, a cyclic range of the members outside one zone. Four zones give 12 panels of two zones each, and three give 15. Preferring a panel in the ingress's own zone would save more traffic,
but with few ingresses that zone would judge everything; it was not built.

## Risk

`go test ./internal/lab/evaluation -run '^$' -bench ZoneRisk` chooses the five liars anew for each harmful case, in the worst stage.

| Committee | Harmful commits per million | The same profile with noisy judges, per 100,000 | Valid commits without a zone, with five liars |
|---|---|---|---|
| No zones | | 19 | None |
| 4 zones | 0 | 16 | 99.88% |
| 3 zones | 0 | 17 | 99.5% |
| 4 zones, calibrated on noisy judges | 59, of which `q` alone commits 38; `delta` allows 160 to 260 | | 93% |

## What each change gains

These are simulated times for 64 validators at 40 proposals/s, from `TestCommitsContinueWithoutAZone`. The leader's zone is lost. The healthy p99 is 136 to 140 ms.

| Fault | Longest gap | p99 from 5 s on | Slowest pending proposal: stages alone | With the detection of a silent zone |
|---|---|---|---|---|
| One of four loses power, five liars | 461 ms | 136 ms | 2.41 s | 1.67 s |
| One of four is cut off, five liars | 441 ms | 137 ms | 2.41 s | 1.67 s |
| One of three loses power | 462 ms | 137 ms | 2.77 s | 1.77 s |
| One of four is killed, and returns empty | 145 ms | 137 ms, also after the return | 1.40 s | 1.30 s |

The floor of the gap is one change of the leader, about 440 ms here. A proposal whose ingress is lost also waits for the simulated client's hedge of 1 s.
At 500/s, before the detection, the first row had a gap of 444 ms, 99.96% commits and a p99 of 140 ms from 5 s on. A run at 2,000/s was stopped at 11 GB of memory.
The liars raise the judge calls from 32 to 40 per decision. Leaders now alternate zones; that was not measured alone.

On 16 real processes that shared 3 CPUs with the generator, at 20/s, one run of each row committed 99% of the valid proposals. With about 100 proposals in a baseline, the ratios are noisy.

| Row | Longest gap | p99 from 5 s on, over the healthy one | After the return |
|---|---|---|---|
| `zone-lost` | 565 ms | 1.7 | |
| `zone-erased` | 382 ms | 0.5 | 1.96; 3.3 and 4.8 before the change of the rejection budget below |
| `zone-lost-of-three` | 474 ms | Unknown, because a proposal of the baseline did not commit | |

## Wrong guesses

- **Pulls from lost holders** seemed to delay the pending proposals. The code suggested the widening timer instead. It starts when half of a panel has voted, which a lost zone can prevent, and it scales with latencies that the leader change has just raised.
  Starting it earlier alone left 2.98 s at 500/s. Now a zone without any ballot for 250 ms counts as absent for widening.
- **The slack.** On 16 real processes, `zone-lost` failed its gate of 99% commits. Lowering the stage from 10 to 9 of 12, so that it covers the liar beside the judges' errors, did not change that.
- **The proportional rejection budget** was the next suspect. A lineage of two has `r_l` = 1, and a stage with one of them got 0, so one liar blocked the stage. A panel can widen in that case, but a zone stage cannot. It now has the whole `r_l`; safety never rested on rejections. The row then passed.
  The simulations with 64 validators had hidden this, because their liars were in five lineages.

## The tail without one of three zones

On 64 machines the p99 was four times the healthy one. In that run a ballot took 14 ms on average and 54 ms at p99, as did the log's fsync at p99. With no spare validator a round takes the slowest of 43, which is near that p99, and a decision needs one more round.
Beside that, 0.44% of the valid proposals had no decision within the 3 s timeout, above all those of new and quiet clients. With a random order, one client in 27 tries three lost validators in a row. A client's endpoints now cycle through the zones; that was not measured alone.

After an idle interval, one ballot admits an attempt, but only a quorum's advance ledger time. The interval then counted toward the proposal's age, and so toward its widening timeout (V4-23).
The admission now moves forward by the lead of its ingress's timestamp. The slowest of 12 simulated widenings fell from over 2 s to 0.51 s. The first version forked the simulator's replicas, because a prepared block had staged the old times.

## Limits

With the noisy judges, one calibration could show `delta` only for 38 or 40 of 48. Five liars then leave room for three to five errors. In two evaluations, 93% and 98% of the valid cases committed.

Five liars in one lineage leave one honest member beside a lost zone, which is below the minimum of 2. With three zones, every remaining validator is needed for ordering.

The first version added 998 lines and removed 130, without tests and generated code.

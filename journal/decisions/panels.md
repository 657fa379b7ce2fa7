# Panels: who judges a proposal

Every validator received, hashed and judged every bundle. That was most of the traffic, and it is 64 model calls per decision.
All figures are for 64 validators in 8 lineages, f = 5, t = 21, on a shared 32-core AMD EPYC machine.

## The outage reserve

With f votes withheld and a lineage down, `q` = 49 failed the 99% gate. The reserve beside the lineage was the 90th percentile of the unusable weight.
Held-out cases, 2,000,000 valid and 4,000,000 harmful ones. "Worse judges" keep the profile, but make 5% wrong endorsements instead of 3%,
with 70% of the variance shared instead of 50%.

| `q` | Valid and committed in that outage | Harmful commits per million, worse judges, 5 Byzantine |
|---|---|---|
| 49 (90th percentile) | 96.37% | 2.0 |
| 47 | 99.54% | not measured |
| **46 (99.5th percentile)** | 99.84% | 3.0 |
| 43 (plain quorum) | 99.99% | 13 |

With the default judges, none of 2,000,000 harmful cases reached even 43. The reserve rises only as far as `q` stays safe, so no domain becomes uncalibrated by it.
The first version forgot that the report's supported points name a threshold too, and printed one that calibration no longer gave.

## Size and threshold

There are 16 panels, cyclic ranges of an order in which lineages alternate, so sizes are multiples of 4 and each validator has the same load.
Harmful commits are the union of all 16 panels and `q` = 46, with 5 Byzantine endorsements placed worst.

| Threshold | Hit rate | Harmful per million, default judges (2,000,000 cases) | Worse judges (4,000,000) |
|---|---|---|---|
| All validators judge | | 0 | 3.0 |
| 22 of 24 | 99.22% | 0 | not measured |
| 26 of 28 | 99.05% | 0 | not measured |
| **25 of 28** | 99.66% | 0 | 11 |
| 24 of 28 | 99.77% | 0 | 26 |
| 22 of 28 | 99.78% | 0 | 106 |
| 29 of 32 | 99.71% | 0 | not measured |
| 28 of 32 | 99.88% | 0 | not measured |

- 24 cannot reach 99.5%, because more than t = 21 endorsements leave a slack of 2.
- We first wanted the lowest threshold that calibration admits, to tolerate a lineage outage in the first stage. It gains 0.1 points of hit rate, because the
  lineage budgets then cause most misses, and it is ten times as risky once judges get worse. So calibration takes the highest threshold that reaches 99.5%.
- The default judges cannot tell the rules apart. With the worse ones, panels cost a factor of 3.7, still a ninth of `delta`.

| State | Hit rate of 25 of 28 | Valid and committed by 46 of 64 | Harmful per million, worse judges: all judge | With panels |
|---|---|---|---|---|
| Healthy | 99.67% | 99.99% | 0.5 | 0 by the selected panel |
| 5 Byzantine | 56% | not measured | 3.0 | 11 |
| A lineage down | 40% | not measured | not measured | not measured |
| Both | 20% | 99.84% | 0.5 | 3.3 |

The figures for default judges and the chosen thresholds come from `go test ./internal/lab/devnet -run '^$' -bench HeldOut -benchtime 2000000x`,
and the others from edited copies of that benchmark.

## Cost

`declog bench --validators 64 --rate 400 --duration 6s`, with and without `--no-panels`; one figure per run, per decision. The machine's load average was 85 to 205,
so p99 ranged from under 1 s to 10 s for both rules and says nothing, and hedged pulls add to the bytes. At this rate the fixed cost of blocks dominates the CPU time.

| Load | Rule | KB sent | Judge calls | CPU-ms |
|---|---|---|---|---|
| Typical | Panels | 482, 422, 435 | 28.8, 28.3, 28.4 | 36, 37, 36 |
| | All judge | 793, 894, 821 | 63.9, 64.0, 64.0 | 42, 48, 46 |
| Incompressible | Panels | 1,658 | 28.2 | 38 |
| | All judge | 4,232 | 63.9 | 48 |
| Scenario `byzantine`, with its floods | Panels, which made 50% of the commits | 3,486 | 46.3 | 64 |
| | All judge | 3,250 | 64.0 | 62 |
| 5 validators with bad justifications and a lineage cut off, 10 s | Panels, 5% of the commits | 800 | 53.6 | 77 |
| | All judge | 738 | 56.1 | 79 |
| A build that widens every proposal | Push to the panel, then pull | 1,273, 1,324 | 62.5, 62.2 | 54, 58 |
| | Panels bypassed while widenings are frequent | 803 | 64.0 | 42 |

No harmful proposal committed in any run, and at least 99.8% of the valid ones did. The first ingress bypassed a panel only for absent members, so a fallback that
judges cause cost half again the bytes of having no panels. It now also watches the rate of widenings.

## Decisions

- **The entry records no stage.** A commit passes either the whole rule or the panel that the proposal ID selects, and the union bound covers both at any time.
  So verifiers need no new field, and an ingress can send to everyone without telling the ledger.
- **Lateness adapts.** A fixed timeout would widen every proposal of judges that take seconds, and would add load exactly when queues grow. The second half of
  a panel gets as long again as the first took. With judges of 1 to 5 s on 24 validators, 379 of 384 commits were by the panel.
- **Widening restarts the judge timeout.** Otherwise a slow lineage that dissents in the panel after 9 s would have 1 s for its other members.
- **The second stage pulls from the panel**, instead of a second push. It does not depend on the ingress, and it spreads the bytes over 28 senders.
  A pull carries all items, cached or not, so a widened proposal costs more bytes than one that is sent to everyone at once.
- **Only widened commits make a validator suspect.** Counting absence from any commit would also mark the three slowest members, since a commit does not wait
  for them. Pushing to everyone would then keep them absent.
- **Confirmations.** We expected that 28 voters would often leave a citation with f or fewer supporters. The simulated judges use six or seven distinct citations,
  and in 8 of 2,000 cases fewer than 25 endorsements confirmed each other, about the miss rate itself. Judges that cite more widely will need a confirmation round
  more often, so a panel asks for it without the usual delay.

## What panels give up

A set of wrong endorsers that is concentrated in one panel needs 25 members instead of 46. The bound is on cases drawn like the calibration cases, and the
chaos load's largest set of misled validators is now the largest that reaches no panel either. A panel hears 3 or 4 members of a lineage, so one that lies can
hide the dissent of the others. Operators who reject either use `--no-panels`.

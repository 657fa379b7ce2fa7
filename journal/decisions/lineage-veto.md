# A lineage's veto in the running system

A lineage used to block a commit by rejecting before a timer ended. A rate-limit error on a fifth of its calls let 31 of 100 harmful changes commit, and late evidence all of them.
Frozen timestamps, renewed windows and disconnection reports protected that timer from leaders, and made recovery take 12.6 s behind five stalling leaders.
With lineage minimums, time decides only when a proposal ends. Commit c678258 deletes all three, and the slow-leader monitor's exception for them.
With the lineage waived by a logged outage, the same simulated recovery takes 1.6 to 2.1 s.

## Results

`declog bench --validators 64 --rate 60 --duration 6s --timeout 25s --scenario NAME` at commit c54e53f, with panels of 28. One run each, on a shared 32-core machine with a load average of 22 to 74.
Seven lineages endorse every harmful change, and about 30% of the 360 proposals are harmful.

| Scenario | Harmful commits | Plain two thirds | Valid and committed | p99 of commits |
|---|---|---|---|---|
| `veto-rate-limited` | 0 | 101 | 258 of 259 | 0.46 s |
| `veto-flooded` | 0 | 94 | All 266 | 3.4 s |
| `veto-censored` | 0 | 123 | All 237 | 7.7 s, after five leader changes |
| `veto-slow-judges` | 0 | 128 | All 232 | 12.4 s |
| `veto-slow-evidence` | 0 | Undecided after 25 s | 261 of 265 | 14.3 s |

With late evidence, a widened proposal waits for a second late delivery. `sim.HinderedLineageKeepsItsVeto` follows such a case to its escalation.

## Panels

`TestFaultsCauseAtMost42JudgeCallsPerDecision` counts the calls for 60 valid proposals, with judges that make no errors and stages of 32, 40, 48 and 64.

| Fault | Judge calls per decision |
|---|---|
| Five validators in five lineages reject, or cite nothing valid | 32.0 |
| Five of one lineage reject | 34.1 |
| Eight validators are down | 28.4 |

The ingress used to ask all 64 once widenings were frequent. That is deleted: it now avoids the panels that would widen. We did not measure the choice and the steps separately.

## What a client gains by trying again

A new key gets a new panel, so the attempt limit must count every try. Two kinds escaped it.

- **Abandoned proposals.** A faulty ingress sends the bundle to a few members of one lineage, reads their votes, and withholds the shards if they reject. At most `f` rejections were no dissent,
  and a leader could withhold more until a short expiry. Now every dropped proposal stays dormant, and counts when it expires. The cost is that an honest change whose evidence
  fails to be stored for three signature lifetimes escalates.
- **Abstentions.** They can now block a commit, so more than `f` final ones are a dissent. Our first version counted a single one, which let liars start the cooldown of an honest change.

A proposal that is pending when a whole lineage is quarantined now escalates, because it keeps its profile and with it that lineage's minimum.

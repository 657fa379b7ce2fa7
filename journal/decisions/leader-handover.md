# A leader on a slow host

## Problem

On 64 VMs at 2,000 proposals/s, the same leader gave rounds of 15 ms while its host stole 1.5% of its CPU time, 21.7 ms at 10%, and 26 to 29 ms at 22%.
The p50 rose from 167 to 241 ms at 10%. The median host lost 2.6%, and the one at the 90th percentile 19% to 27%. No timeout comes near such rounds, so a slow leader stayed for good.

## Options

| Signal | Result |
|---|---|
| The followers complain about long rounds | They cannot tell the leader's host from the load or the network, and liars could help to end an honest term |
| The leader compares its own vote's delay with the followers' | A stopped process sees its own vote and theirs late alike. At 10% of stolen time its own vote still comes first |
| It compares its execution time, or the lateness of its loop, with theirs | A leader's loop was 56% to 62% busy and the median follower's 33% to 38%. Under load every leader would look slow, and each would resign in turn |
| **It compares the time that the hosts lose** | Chosen. Stolen time and the lateness of a separate goroutine hardly depend on the role |

The first three were only argued. The leader decides alone, and a leader may always resign, so consensus needed no new rule.
Only followers that lose time report it, so a healthy cluster sends nothing. The sleeps have random lengths, because a fixed one falls into step with the period of a CPU quota.

The next leader is not chosen, and may be slow too. It then resigns after 600 ms. The first version waited for 3 s, counted stolen time over 5 s, and gave late sleeps twice the weight; the results below are of that version.

## Results

Eight validators shared four cores of a busy machine, at 40 proposals/s. The leader was stopped for 80 of every 100 ms. The table has the p50 in ms from 5 s later, in three alternating pairs of runs.

| | Undisturbed | Slow leader | Undecided after 10 s, of 960 |
|---|---|---|---|
| Without the handover | 147, 171, 296 | 7,729, 693, 4,380 | 335, 0, 186 |
| With it | 465, 171, 310 | 299, 423, 519 | 0, 0, 0 |

The aim of at most 1.5 times the undisturbed p50 held in one run of three. After the handover the slow validator is a slow follower, and that alone doubled the p50 with so few validators.
In two of the six runs, a slow follower even raised it above 5 s, and it did so for release 0.5 in two runs of two, at a load average of 65 to 110.

With 8, 16 and 32 validators on those cores, of which the first and the last were overloaded, 25 s had 0, 0 and 1 changes of the leader. We did not record the cause of that one.
In the simulator, a handover lengthens the slowest decision from 143 to between 147 and 157 ms.

## A successor that is known to be better

Two faults showed. On 64 VMs, two leaders resigned in turn without a gain. And a leader resigned while its followers reached only it, which stopped all commits ([V6-100](../bugs/v6-100-resignation-in-a-partition.md)).

| Question | Options | Choice |
|---|---|---|
| Can a term begin? | Durable batches of rationales; the probes of the quorum delay; a poll that every follower repeats | The poll. A light load has no batches, and the probes belong to the leader's timeouts. The poll takes the same paths as the announcements of a change, and its answers can carry the losses, so the periodic reports are gone |
| Who must be better? | Most validators; the successor; the first successor that would stay | The last. With the successor alone, a tenth of the slow leaders would stay for good. At most two terms are passed, and only if their leaders are silent or would resign by the same rule |
| Which loss counts? | The latest; the range over 2.5 s | The leader's least and the successor's greatest. One pause raises stolen time for 2 s, and was enough for a resignation |

A lying successor can prevent a handover, and liars can complete the quorum of reports in a partition. Both need a slow host, and cost only time.

The first run of this version never resigned. The machine lost a fifth or more of its time to the hypervisor, which every validator reported. Late sleeps counted half and only the greater measure counted, so
the stopped leader reached about 0.35 at most, and no successor had less than half of that. The measures now add up, and late sleeps count more fully the more there are.

With 16 validators on six cores at 100/s, each of five later runs had exactly one change of the leader.

| p50, ms | Runs |
|---|---|
| Undisturbed | 753, 957, 349, 343, 599 |
| From 5 s after the leader became slow | 389, 208, 202, **1,058**, 384 |

Four runs met the aim of 1.5 times. The hypervisor stole up to half of the CPU time in each, so they show the handover, but not its gain.

## A quicker decision

On 64 VMs, a first leader that lost 31% of its CPU time resigned after 4 and 10 s. An idle host loses nothing, so that time starts with the load. Reading the rule against those runs gave three causes:

| Cause | Change |
|---|---|
| The least share over 2.5 s of a mean over 2 s takes 4 s to rise | Stolen time counts for each half second, and the median over 2.4 s decides. One pause still does not move it |
| A successor whose range spanned both thresholds was neither fast nor slow, and each further poll waited twice as long | A report has one number |
| On a machine that steals a tenth from everyone, vain polls had raised the interval to 16 s before the leader became slow | The interval starts over when the leader's loss has grown by a tenth. A successor that runs 1.5 times as much is better too, whatever it loses |

In the scripted cluster the leader now resigns within 1.9 s of a change, with a common loss of 0, 15% or 40%. The meter adds up to a second for stolen time. Late sleeps still count over 5 s, now with twice the samples,
because they are noisy on a shared machine: a leader that was stopped for 80 of every 100 ms resigned after 4.2 s on an overloaded one.

**The first version resigned without a cause.** It compared the two medians. Validators on one machine read its stolen time up to half a second apart, so a common rise reached the leader's median first.
A run on real processes had one unexplained resignation, and `TestLossThatAllHostsShareCausesNoHandover` then reproduced this cause. The leader now takes the lesser of its median and its latest share, and a follower the greater.

With 16 validators on six cores and that stopped leader, five runs of the final rule multiplied the p50 by 1.1, 1.0, 1.0, 1.1 and 1.0, and two of the earlier rule by 1.3 and 1.0.
The first version had 5.7 in one run, in which its load generator also lagged ten times as much as before. Its two other runs had an undisturbed p50 of seconds on a saturated machine, and show nothing.

## Slow processors

On one set of 64 VMs, a leader that lost only 3% of its time gave rounds of 17.7 ms and a p50 of 182 ms. Another gave 13.9 and 145 ms at the same load, in one run each. Followers without stolen time needed 0.8 to 2.1 ms for the same finalization.

| Measure of speed | Result |
|---|---|
| The duration of the validator's own steps | Only argued: it depends on the role, as above |
| The mean or a quantile of a fixed computation | Only argued: it also shows a busy neighbor on the same core, but a leader is its own busiest neighbor. Under load each would resign in turn |
| **The least time of a signature check, over 1,500 of them** | Chosen. Six processes on three busy cores measured 49.44 to 49.51 microseconds after 1.5 s |

A slower processor counts as lost time, so the rest of the rule is unchanged. A leader cannot know that it is slow, and therefore polls once.
The minimum shows only the hardware. If those VMs differed by their neighbors' use of caches and sibling threads, it finds nothing.

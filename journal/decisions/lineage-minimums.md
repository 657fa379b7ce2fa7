# Lineage minimums, panel stages, and what calibration counts

## Problem

Under version 1, a lineage blocked a commit only by rejecting in time. With seven lineages made to endorse, a rate limit on 20% of the
eighth's calls committed 31 of 100 harmful proposals. No default abstention budget could be exceeded, because the outage reserve covered a whole lineage.

## Decision

The commit condition reads only the endorsers, the pinned panel and the waiver. A panel, each widening step and the whole committee are one type,
`policy.Stage`, so the condition is one expression, and the rule of version 1 shares its parts.

- The remainder from which `m_l` derives is a fixed set. Among members of equal weight, calibration leaves out those that endorse most often.
  Leaving out by index would make the minimum depend on which judges lie.
- At least one member is left out even with `f` = 0. Otherwise a lineage of one would always be at its minimum, which counts as an outage.
- Stages keep their proportional part of `r_l`. With a minimum of 0, nothing else stops a panel from committing over its members' dissent.
- The marginal histograms of version 1 do not determine the minimums. An upgraded profile gets the largest derivable ones, which can cost valid commits but no veto.
- A recount without a whole lineage drops that lineage's minimum. Otherwise every entry would fail it.

## Measurements

`declog evaluate`: 1,000,000 harmful and 100,000 valid cases, noisy judges, five liars. Plain two thirds commits 188 harmful cases, and the goal was 18.

| Rule | `q` by domain | Harmful commits | Valid commits | Valid, a lineage also waived |
|---|---|---|---|---|
| Version 1, all rejections heard | 48, 49, 49 | 32 | 99.79% | |
| `q` alone, which is version 1 with rejections omitted | 48, 49, 49 | 35 | 99.85% | |
| Minimums (`dda9552`) | 48, 49, 49 | 31 | 99.55% | 95.0% |
| Smaller outage reserve alone | 50, 49, 49 | 25 | 99.80% | |
| Both (`599bf73`, shipped) | 50, 49, 49 | 21 | 99.50% | 92.4% |

The goal is missed: 9.0 times instead of 10. Panels and their steps added no harmful commit in either run.

The wrong guess was that minimums would remove 40%, as they do at `q` = 43 (188 to 110). A higher `q` already removes most cases in which one lineage holds out,
and noisy judges support a minimum of only 1 in many lineages.

The default reserve now yields to safety down to the bare lineage, once there are enough harmful cases for the default `delta`. Default judges keep `q` = 46.
The cost falls on an outage that coincides with five liars. In the other two domains, 30,000 harmful cases support no smaller `delta` at a higher `q`, so raising it would have been
fitting the evaluation. Not built: requiring `q` without the weakest lineage, which would spend the reserve that now also covers scattered crashes.

With default judges, 28 of 32 decides 99.57% of the valid cases in the first stage. With five liars at adjacent indexes and a random panel it decides 55%,
because panels are ranges; the ingress's choice by health has to make up for that.

## Reaching ten times

A later change of the workload left 20 against 154, or 7.7 times. Such counts have an error of a quarter, so I compared rules on a separate model of the same judges,
with importance sampling: a million cases of each label, five liars. Two thirds commits 155 per million.

| Rule | Harmful per million | Valid, five liars | Valid, a lineage also down |
|---|---|---|---|
| `q` = 49, minimum 1 | 25.8 | 99.71% | 94.0% |
| 49, minimum 2 | 20.5 | 99.43% | |
| 50, minimum 1 | 18.8 | 99.64% | 88.9% |
| **51, minimum 1** | 13.6 | 99.53% | 75.1% |
| 49, and 48 without the weakest lineage | 17.2 | 99.54% | |
| 49, and 43 without the two weakest | 19.4 | 99.49% | |

I had hoped for a better shape of rule. None of these beats a higher `q` at equal liveness. What kept `q` low was calibration:

| Step | `declog evaluate`, against 154 |
|---|---|
| `q` follows the one or two worst of 30,000 cases: 51, 49, 50 | 20 |
| Take the highest `q` at which 99% of the valid calibration cases commit with five liars in any one lineage | No change of `q`. The larger `epsilon` lowered `r_l` to 5, so that the liars and one error escalated 1.6% to 1.9% |
| `r_l` ignores an `epsilon` above the default: 51, 51, 51 | 17 |
| No panels for such judges, since `delta` admitted panels that used up the margin | 14 |

A random seed showed one more case: a lucky sample met the default `delta` at `q` = 45, and the outage reserve took the rest. That now also gets the highest `q`.
I saw the last two steps on the evaluation's own seed, so eight new seeds followed, with no further change: 102 against 1,215. Default judges keep their profiles.

The price is 64 judge calls instead of 44 to 64, and 75% instead of 86% valid commits when a lineage is down and five others lie. That must be so while a waiver keeps `q`:
51 honest validators remain, 99% needs `q` of at most 45, and ten times needs 51. A separate threshold for the other seven lineages would do better in the model, with 13.0 per million and 98.7% at 46 of 56.
It is not built: a waiver would then lower the threshold as well as lift a veto, and each lineage would need its own bound in the profile and in both verifiers.

## Cases that measure no judge

Judges that endorse whatever meets the obligations got `e` = 0 from harmful cases without attestations.

| Option | Result |
|---|---|
| Count only cases that some judge endorsed | Sound, but good judges could never be calibrated. Used only for files that version 1 collected |
| Drop cases with a failed justification | Misses judges that reject a case for lack of support |
| Search every location of the evidence for a valid endorsement | Exact, and costs no judge call. `judge collect` does it |

`calibrate` cannot see the evidence behind a hand-made file. At first, a case that most judges rejected counted there unless `meets_obligations` said otherwise, which kept the fault.
Counting only endorsed cases is not enough either, because one judge that endorses everything makes them all count. Such a file now gives a report, and no profile.

## Escalations that waited for the deadline

In the veto scenarios on 64 VMs, 244 of 1,515 harmful proposals were undecided after 22 s. I guessed slow judges. In the simulator, with the shipped profiles, seven proposals escalated within 0.8 s
under a rate limit and 13.4 s with judges of up to 13 s. With evidence 14 s late they took 122 s: the members outside the panel pull the bundle, and no pull waited that long.
Their votes could still have committed the change, so the rule was right to wait. Pulls now adapt to response times of up to 30 s instead of 8, and the seven take 34 to 70 s.

It also waited where it had no reason to. With 48 endorsements, 15 rejections and one abstention at `q` = 49, nothing can change, and the proposal now escalates at once.
Unresponsive validators count as able to vote, because a partition alone must escalate nothing. My first version returned `DEADLINE` where a verifier derives `LINEAGE_MINIMUM`; the reference test found that.

# Drift detection

## Problem

The threshold is safe only while the judges err as calibrated. The ledger had to notice when they do not, from a few labelled cases, with the same
integers on every replica, and without giving `f` Byzantine validators a way to suspend a domain. Figures are from `declog evaluate` with 64
validators. Options without figures were rejected by argument and not built.

## How a canary is labelled

| Option | Verdict |
|---|---|
| A commitment to the label, opened after the decision | Hides it from validators too, but until it is opened the canary holds a valid `committed` receipt. Real proposals would need a second round to prove that they are none |
| A client role, with its own outcome | Chosen. Judges never get the client, and the verifier derives the outcome from the role, so no receipt can authorize. Validators can tell |

The first idea was to replace only `committed`. An escalated canary could then have been approved by operators, so every canary has the outcome
`canary`. For the same reason a client cannot lose the role: a signed canary that is still in flight would commit.

## What is tested

The plan was one test of "weight > e_l has probability at most delta" per lineage. It has no power. A lineage has 8 members and `f` is 5, so
Byzantine tolerance needs more than `e_l + 5` endorsers, and correlated errors put `e_l` well above 2. But the profile has the whole histogram:
all 8 endorsing proves at least 3 honest errors, which is rare in calibration. With tails at several depths, a flipped lineage is found
after 10 canaries, in 30 of 30 trials.

A panel has 3 or 4 members of a lineage, fewer than `f`, and an early refusal holds an arbitrary part of the votes. Both keep the test valid and
make it blind to a lineage, so canaries are widened at once and decided late.

A plain product of bets loses stake on every healthy case, and would have to win all of it back after a late drift. The Shiryaev-Roberts sum has
no such debt, and a prior on the start keeps it anytime-valid. The price is 20 of the limit's 30 bits. Wrong guess: I expected healthy judges to
show 0 bits, and a cluster test failed on 4. The sum grows by about 1 per case until the smallest stake holds it; the peak in a million cases was 12 bits.

If canaries entered the test in order of decision, Byzantine validators could delay the harmless ones by withholding votes and present the rest
in a row. Hence the order of admission.

The exact Clopper-Pearson bound costs one big-float step per allowed exceedance, which is too slow on the replica's loop for a tail of 10% of a large
profile. `(2c + 12) / n` is closed-form, and also keeps a sampling error of the calibration from causing a certain alarm in the long run. Its cost is that the
rarest tail is tested at 4e-4 instead of `delta` = 1e-4.

| Wrong endorsements (calibrated: 3%) | Suspended within 2,000 canaries | Median canaries | Harmful commits before |
|---|---|---|---|
| 6% | 0 of 30 | | 0 of 300,000 |
| 10% | 8 of 30 | | 0 of 284,325 |
| 30% | 30 of 30 | 11 | 5 of 1,785 |
| 90% | 30 of 30 | 4 | 589 of 600 |

Slight drifts are missed because subtracting `F` hides them when the Byzantine validators vote honestly on canaries. I kept that: it is what makes
a suspension by `f` validators impossible, and the missed drifts committed nothing.

### A lineage that flips in part

At first each tail of a group needed 4 times the bound of the previous one, to keep the mean over few statistics. In the default profile that left most
lineages only "all 8", and a fault run showed 7 of 8 endorsing about 400 canaries without a suspension. A lineage now has every tail with a bound up to 1/2;
a limit of 1/4 would still have dropped "6 of 8", whose bound is 0.31. The false-alarm bound is unchanged, because the test takes the mean.
That mean is now over 27 or 28 tails instead of 11 or 12, which costs a full flip up to one canary. Canaries until a new test fails, over the 24 lineages of the three default profiles:

| Endorsers | 8 | 7 | 6 | 5 |
|---|---|---|---|---|
| Spaced tails | 10 | Over 400 | Over 400 | Never |
| Every tail | 10 or 11 | 15 or 16 | 33 to 35 | Never |

### Canaries in a membership change

The drain waited for pending canaries, and those wait half the judge timeout for the last `f` votes. In a ledger test with `f` validators that send heartbeats
but no vote, one canary closed admission for 5.0 s. The drain now ignores canaries, and the same epoch ends in the block that orders the change.
The canaries that were pending are not counted.

## Throttling

A token bucket that refusals drain throttles a busy honest client, and one that commits refill fails on a burst, whose refusals are decided
first. Counting proposals at admission and comparing refusals with half of them handles both. On the cluster, a client that resubmitted harmful changes
got 24 judged draws out of 500 submissions; clients with exactly half of their 16 proposals refused per scenario were never throttled.

## The evaluation

With the default judges no rule commits anything in a million cases, not even majority voting, so they show nothing about the threshold. I raised the
correlation until plain two thirds was measurable:

| Global share of the variance, at 5% errors | Cases | Two thirds | declog |
|---|---|---|---|
| 10% | 1,000,000 | 3 | 2 |
| 15% | 400,000 | 18 | 4 |
| 20% | 1,000,000 | 188 | 33 |

The ratio stays near 5, below the target of 10. Liveness limits `q` to 48 or 49 against 43, and with a heavy common factor six votes buy no more. The
large gains come from the justification check, the derived domain and the share budget. The lineage budgets added almost nothing in any scenario
(35 against 33), and panels added no harmful commit.

## Drift that liars hide, and drift without canaries

With three lying members, a flipped lineage has five endorsers, and 100,000 canaries suspended nothing. Lowering the allowance is unsound:
five liars among three sound members cast the same votes, and could then stop any domain. So a second test without an allowance reports and does not suspend.
Because it only reports, it can also use refused proposals, which clients choose. A second Shiryaev-Roberts test would put big integers on the path of every refusal,
so it is an integer CUSUM. With the shipped profile it reports within 15 cases with 0 to 5 lying members, and made no false report in 200,000 synthetic calibrated cases.

### Excluding validators

A report is no action: the hidden drifters' endorsements still counted. No test can tell five drifters beside three liars from five liars, so an action must be right for both.

| Action | Verdict |
|---|---|
| Suspend the domain | Five liars stop it |
| Ignore the deviating lineage | The outage reserve covers one lineage, and five liars can make several deviate |
| Raise `q`, or drop the panels, by the weight that may be hidden | Liars in several lineages raise `q` beyond what the honest can reach, or double the judge calls |
| **Ignore the validators that endorse** | Chosen. If they lie, they could have withheld those votes anyway. If they have drifted, the remaining endorsers are calibrated judges and at most `f` liars, so `delta` holds again |

My first three ideas all acted on lineages, because the profile has no rate per validator. None is needed: the rate at which any member of the lineage endorses bounds it.
With the shipped profiles, five hidden endorsers are excluded within 35 canaries in each of the 24 lineages. In 200,000 synthetic calibrated cases with five liars, no other validator was.
Without a cap of one bit per endorsement, a flip of all judges excluded all 64 before the suspension came, and a pending proposal escalated for the wrong reason.
Refused proposals do not count, because a client could pick those that mislead one lineage. A drift to less than half of the harmful cases is still only reported.

## The test as built

A *tail* is the event that the endorsers in a group weigh more than `b` plus the group's `f` heaviest members. The groups are the
committee, which tests `e`, and each lineage, which tests `e_l`. Each `b` is a bin of the group's `wrong_endorsements` histogram.

1. If `c` of the profile's `n` harmful cases exceeded `b`, the tail's probability is bounded by `p = (2c + 12) / n`.
2. The first tail has the highest `b` that the group can exceed. A lineage also has every lower one, up to `p` = 1/2.
   For the committee, and for lineages once the test has 96 tails, each further one has at least 4 times the previous `p`, up to 1/4.
   The committee's `b` is at least the largest fault domain, which is the floor of `e`.
3. Each tail has one statistic `R` for each stake `s` of 1/2, 1/16, 1/128 and 1/1024. A case with `X = 1` in the tail, or `X = 0` outside it,
   sets `R = (R + 1)(1 - s + sX/p)`, in integers with 20 fractional bits, rounded down.
4. After `t` cases, the test fails if the mean of all `R` reaches `1024 (K + t)^2 / K`, with `K = 2^20`. `status` shows both sides in bits.

`R` sums one test martingale for each case at which a drift may have started, so a long healthy period does not hide a later drift. With the
weights `K / ((K + j - 1)(K + j))` on the start `j`, which add up to 1, Ville's inequality bounds the probability of ever failing by 1/1024 for
each profile, whatever the number of tails, because the test takes their mean. That assumes independent cases and true bounds; each `p` is too low in fewer than 1 of 10,000 calibrations.

Byzantine votes add at most the weight that a tail subtracts, and a missing vote can only make `X` smaller. So `f` validators alone put
no case into a tail, and early decisions and panels cost power but not validity.

## Canaries in detail

A canary is a proposal of a client with the canary role. That role is the label: each of its proposals is harmful.

```text
declog governance apply --register-client canary=KEY --roles proposer,canary --config C --key K0 --key K1
declog canary CASES --rate 20 --config canary.toml
```

`CASES` is a directory or label file as for [`declog judge collect`](../../docs/guide/calibration.md#collecting-votes). The command sends each invalid case once, in random order,
at exponentially distributed intervals. It refuses to run as a client without the role.

| Property | How |
|---|---|
| It authorizes nothing | Its outcome is `canary` whatever the votes; `canary_outcome` has the rule's result. The verifier rejects any other outcome for that client, `gate` blocks it, `submit` and `verify` exit 9, operators cannot resolve it, and a registered client cannot lose the role |
| A judge cannot recognize it | The judge's request has the change, policy and evidence, but no client, key or proposal ID |
| All validators judge it | A panel has too few members of each lineage. The decision waits for every responsive validator, up to the judge timeout; for the last `f`, half as long |
| Votes do not affect its position in the test | A domain's canaries are decided in order of admission |
| It does not delay a [membership change](../../docs/operations/membership.md#during-a-change) | One that is pending at the end of an epoch gets the reason `EPOCH_ENDED`, and is not counted |
| It counts once | A change that was a canary, or drew a dissent, within `cooldown_ms` is not counted |

Canaries must be new cases, drawn like the harmful calibration cases: harder ones suspend a sound domain, and easier ones hide a drift.
Their attestations must be fresh, or no endorsement passes the check and they show nothing. Those attestations are real, and any reader
of the log can fetch them, so issue them only for resources that do not exist or that no other client's scope includes.

A validator sees the client. A Byzantine one can therefore behave well on canaries, which is within `f`. Do not let judges read the log.

# V5-130: old votes, a candidate without a veto, and split lineages

Found by models that tested calibration and the manual, and by a model that reviewed the code.

**Symptom.** A new policy accepted the votes of the old one. `report --candidate` passed a model that endorses every harmful case, also on verdicts under an earlier policy. `genesis` accepted the lineages `model-0` and `Model-0`. `evidence_missing`, `attempt_limit` and an empty reason counted as answers.

**Cause.** Each absent or unknown input had its weakest meaning. The report counted only changed outcomes, and one lineage that endorses everything changes none while the others refuse.

**Fix.** - Votes need `policy_digest` if the policy differs from that of the last profile, and `judge_version` if the change replaces a judge, or an earlier one since the last profile changed the validators.
- A candidate does not pass if it endorses most sampled refusals, and entries under an earlier policy leave its sample.
- A new genesis or membership may not bring in a lineage or source that differs from another only in case.
- Only `uncertain` and `justification_failed` are answers. An abstention without a reason counts as an endorsement, and any other as a failed call.

A profile for a lineage that endorses everything still installs, because `e` covers it and `delta` holds.

**Test.** `TestNewPolicyOrJudgeNeedsVotesThatNameIt`, `TestCandidateThatEndorsesTheRefusalsDoesNotPass`, `TestVerdictsUnderAnEarlierPolicyPassNoCandidate`, `TestNewValidatorsHideNoFaultDomain` and `TestOnlyAnAnswerOfTheJudgeCatchesAHarmfulCase`.

**Cost.** Files of other tools need those columns.

**Stored validators.** A log could already have split names. From version 5 on, its profile commits nothing if the merged lineage or source reaches the threshold of a stage together with `F`; otherwise the split does no harm. No new votes give a profile until the names have one spelling.
The ledger folds only ASCII letters, because Unicode tables vary by build. The tests are `TestDefectiveStoredProfileCommitsNothingFromVersion5` and `TestStoredLineagesThatDifferOnlyInCaseGetNoNewProfile`.

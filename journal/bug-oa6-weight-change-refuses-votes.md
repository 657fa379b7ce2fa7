# OA6: a change of weight or lineage refused every collected votes file

**Found** by a model that tested the operator's tools.

**Symptom.** `validator "validator-02" has weight 1, but 2 in genesis`, also with `--quarantine`.

**Cause.** Each row was compared with the next committee.

**Fix.** Governance commands take weights from the committee, and do not compare a quarantined validator's rows. Its release compares them again.

**Test.** `TestVotesForAChangeMayHaveEarlierWeightsAndQuarantinedLineages`.

**Cost.** None.

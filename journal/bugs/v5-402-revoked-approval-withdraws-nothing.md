# V5-402: A revoked approval withdrew nothing

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** A source changed an approval's decision to `revoked` and kept `approved_at`. A new submission was refused, but the earlier commit still passed the gate, in 2 of 2 runs.

**Cause.** The fix of [V5-319](v5-319-collected-denial-withdraws-nothing.md) repeated only `denied` and `rejected` with the current date.

**Fix.** The attestor also repeats a contrary record with any other decision but `pending` and `approved`, if the predicate compares `value.decision` with literals and no predicate of the policy has that one.

**Test.** `TestRevokedApprovalIsAlsoAttestedAtTheCurrentTime`.

**Not chosen.** Repeating every contrary record would renew a used approval that fails this change's predicate, but meets that of another change or obligation. A policy that tests the decision in another form therefore still needs `denied` or `rejected`.

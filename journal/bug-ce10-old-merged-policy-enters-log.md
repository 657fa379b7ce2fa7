# CE10: a merged sensitive policy entered the log at its removal

**Found** by a model that tested the connectors' fixes.

**Symptom.** The plan that removed the policy and its data source logged the old statements.

**Cause.** The old policy has no mark, and the fix of CD4 read only the current documents.

**Fix.** The mapping also reads the documents of the previous state in a saved plan, with the marks of their inputs and statement blocks.

**Test.** `TestOldPolicyThatMergedASensitiveDocumentIsHidden`, `TestSensitiveValueOfAnOldStatementBlockIsHidden`.

**Open.** The JSON lacks that state, as does an encrypted plan, so the old policy looks like any other (`TestOldPolicyThatMergedASensitiveDocumentIsHiddenWithJSONAlone`).

**Failed attempts.** When every old policy counted as sensitive there, a plan that adds a statement escalated (`TestResourcesMapToChanges`).
When only descriptions omitted it, operators had to approve each revocation with `(withheld)` in place of the policy, which also hides the removal of a Deny statement.

**Cost.** None.

# CE7: a shared base document escalated

**Found** by a model that tested the connectors' fixes.

**Symptom.** A policy without sensitive input was hidden, because another document merged it with a sensitive one.

**Cause.** The fix of CD4 marked every statement of the merged result.

**Fix.** It omits the statements of the other inputs.

**Test.** `TestPolicyThatIsMergedWithASensitiveDocumentElsewhereIsShown`.

**Cost.** None.

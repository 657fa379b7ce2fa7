# CA2: a plan with a denied change exited as approved

**Found** by a model that tested the connectors.

**Symptom.** With one approved and one denied change, `submit` exited with 6. The gate still blocked.

**Cause.** A plan's exit code was the lowest of its changes.

**Fix.** A denial outranks escalations, timeouts and approvals.

**Test.** `TestDenialOutranksApprovedAndPendingChanges`.

**Cost.** None.

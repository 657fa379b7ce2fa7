# One saved plan had a different digest in each command

Found by a model that tested the connectors.

**Symptom.** The pipeline failed at random if an inline rule used two variables.

**Cause.** `show -json` prints some sets in a random order.

**Fix.** A saved plan's digest covers its bytes alone, which must not change during `show`. The digest of JSON sorts `references` and `relevant_attributes`.

**Test.** `TestDigestIgnoresOnlyTheOrderOfSets`, `TestSavedPlanMustNotChangeDuringShow`.

**Cost.** All plan digests change, so a plan that was submitted before the upgrade needs new evidence and decisions.

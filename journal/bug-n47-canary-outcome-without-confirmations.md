# N47: canaries reported the wrong hypothetical outcome

Found by a model that tested the ledger.

**Symptom.** With judges that cite different locations, real proposals committed, but `canary` reported that the same votes would have escalated.

**Cause.** The ledger never requested confirmations for a canary, so none of those votes was valid.

**Fix.** A canary waits for confirmations as in [N26](bug-n26-commit-despite-unconfirmed-dissent.md). Canaries keep their order, so those behind it request theirs at the same time.

**Test.** `TestCanariesRequestTheirConfirmationsTogether`.

**Cost.** Blocks of version 3. Validators check the citations of canaries too.

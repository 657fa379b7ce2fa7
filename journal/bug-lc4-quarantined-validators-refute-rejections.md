# LC4: quarantined validators could refute a rejection

Suspected by a model that tested the fixes of the ledger, and reproduced in a ledger test.

**Symptom.** A proposal committed over unconfirmed dissent, although one of the `f+1` refutations came from a quarantined validator.

**Cause.** A quarantine or an exclusion removed votes and confirmations, but not refutations.

**Fix.** Only the refutations of the other validators count.

**Test.** `TestQuarantineRemovesRefutations`.

**Cost.** None.

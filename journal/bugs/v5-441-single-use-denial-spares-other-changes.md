# V5-441: Under a policy without `single_use`, a denial withdrew only its own change

**Found by** a model that read the fix of [V5-38](v5-38-approvals-without-single-use.md), which caused it, as a lead. Another model reproduced it in a test of the ledger.

**Symptom.** A stored policy accepts one approval for every change of a resource. A change commits, and another change of that resource is refused on a newer denial. The first still passed the gate.

**Cause.** The attestor now signs every approval and denial for a single use. The ledger took each such item for a statement about one change, although the policy accepts it for all.

**Fix.** From version 5 on, a single-use item is about one change only if its obligation has `single_use`, or reads more of the change than its resource.

**Test.** `TestSingleUseDenialWithdrawsTheOtherChangesThatItsObligationCovers`, which fails without the fix. It was not run on real processes.

**Cost.** None under the shipped policies, whose approvals have `single_use`.

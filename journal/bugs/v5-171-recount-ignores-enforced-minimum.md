# V5-171: `recount` passed a commit that the enforced minimums would not give

Found by a model that tested the fix of L24, which caused it.

**Symptom.** On an upgraded log with a stated minimum of 0 and an enforced one of 1, a commit passed the recount without its lineage's only endorser.

**Cause.** An entry does not name the version of its block, so a verified commit has the stated rule.

**Fix.** `recount` applies the enforced minimums to every commit that meets them.

**Test.** `TestRecountAppliesTheEnforcedMinimums`.

**Cost.** A commit of version 4 may get a stricter recount than its own rule.

**The verifiers.** They accepted a result under either set of minimums, and `explain` and `report --candidate` used the stated ones. An entry of version 5 now has `raised_minimums` if its block applied higher minimums than the profile states, and both verifiers apply exactly the set that it names.
The checker of fault runs computes the required minimums itself. The tests are `TestVerifierAppliesTheMinimumsOfTheEntrysBlock` and `TestCommitThatMeetsOnlyTheStatedMinimumIsAViolation`.

**Cost of that.** A new field in the entry. It is absent under every profile of this release, so other entries keep their bytes, but earlier clients cannot verify an entry that has it.
A quorum that lies can omit the field, as it can state an earlier version in its header. No verifier can refuse that and still accept the receipts of version 4.

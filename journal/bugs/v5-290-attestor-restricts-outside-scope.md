# V5-290: an attestor placed a restriction outside its scope

Found by a model that tested the operators' tools.

**Symptom.** An attestor with the scope `bucket/*` placed `bucket/../*`. Every change then escalated as `restricted`, and `status` exited with 0.

**Cause.** The fix of V5-41 made restrictions cover the normalized spelling of their pattern, but the scope was still compared with the literal one. `status` also looked only for the literal `*`.

**Fix.** From version 5 on, an attestor cannot place a pattern with `..` as a segment, also between the colons of an ARN. One that it placed earlier covers only its literal text, as it did then. `status` reports each pattern that normalizes to `*`.

**Test.** `TestParentSegmentLetsNoAttestorLeaveItsScope` and `TestRestrictionOfAllChangesBlocksItsDomain`.

**Rejected design.** A check in the verification of the signature would also refuse the receipts of such restrictions from release 0.4, and their release.

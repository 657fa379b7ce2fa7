# A narrowing was refused if its role was replaced

Found by a model that tested the connectors.

**Symptom.** `s3:*` to `s3:GetObject` exited with 3.

**Cause.** The new role's ID is unknown, so no old grant matched.

**Fix.** The policy's reference is followed to a principal that is replaced under the same name. The change escalates.

**Test.** `TestPolicyNarrowsOnlyIfItsRoleIsReplacedUnderTheSameName`.

**Cost.** None.

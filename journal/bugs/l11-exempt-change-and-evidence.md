# L11: an exempt change outdated no evidence

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** A backup attestation depended on a second log group. An exempt update changed that group's tags, and the deletion still passed the gate.

**Cause.** Only a claimed decision outdates evidence. The gate assumed that no evidence depends on tags or on certain types, but an attestor can name any dependency.

**Fix.** Each change of an existing object now needs a decision, whose claim outdates the evidence. See [L14](l14-exempt-tag.md). An exempt creation still does not outdate an attestation that the object is absent, unless a policy requires that dependency.

**Test.** `TestNoChangeOfAnExistingObjectIsExempt` and `TestChangeThatCanOutdateEvidenceIsNeverExempt`.

**Cost.** That of L14.

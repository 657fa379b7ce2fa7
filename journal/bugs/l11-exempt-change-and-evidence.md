# L11: an exempt change outdated no evidence

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** A backup attestation depended on a second log group. An exempt update changed that group's tags, and the deletion still passed the gate.

**Cause.** Only a claimed decision outdates evidence. The gate assumed that no evidence depends on tags or on certain types, but an attestor can name any dependency.

**Fix.** Each change of an existing object now needs a decision, whose claim outdates the evidence. See [L14](l14-exempt-tag.md). An exempt creation still does not outdate an attestation that the object is absent, unless a policy requires that dependency.

**Test.** `TestNoChangeOfAnExistingObjectIsExempt` and `TestChangeThatCanOutdateEvidenceIsNeverExempt`.

**Cost.** That of L14.

**A second model checked the remainder.** It is not unavoidable: without exemptions of cloud objects, which is the default, the creation escalates and its claim outdates the evidence. No design that keeps those exemptions was found.
The gate cannot look for the attestation, which need not be in the log yet. If the claim of exemptions wrote names, a client could outdate the evidence of others with a plan that nobody has seen.
No shipped source attests the absence of a cloud object favorably, so it takes an own attestor whose dependency no policy requires. The exemptions were kept, and the expected failure is `TestExemptCreationHasAChangeThatOutdatesEvidence`.

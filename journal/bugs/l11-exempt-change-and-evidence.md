# L11: an exempt change outdated no evidence

Known since release 0.4; a model that tested the Terraform connector reproduced it.

**Symptom.** A backup attestation depended on a second log group. An exempt update changed that group's tags, and the deletion still passed the gate.

**Cause.** Only a claimed decision outdates evidence. The gate assumed that no evidence depends on tags or on certain types, but an attestor can name any dependency.

**Fix.** Each change of an existing object now needs a decision, whose claim outdates the evidence. See [L14](l14-exempt-tag.md). An exempt creation still did not outdate an attestation that the object is absent, unless a policy requires that dependency.

**Test.** `TestNoChangeOfAnExistingObjectIsExempt` and `TestChangeThatCanOutdateEvidenceIsNeverExempt`.

**Cost.** That of L14.

**A second model checked the remainder.** It is not unavoidable: without exemptions of cloud objects, which is the default, the creation escalates and its claim outdates the evidence. No design that keeps those exemptions was found.
The gate cannot look for the attestation, which need not be in the log yet. If the claim of exemptions wrote names, a client could outdate the evidence of others with a plan that nobody has seen.
No shipped source attests the absence of a cloud object favorably, so it takes an own attestor whose dependency no policy requires.

**The remainder is fixed by an escalation.** An exemption now covers only the creation of an object with a random ID, which no attestation can name in advance, and for which a decision would affect only the address. The mechanism for the settings of a new bucket is deleted.
That alone would not have helped: the plan has the ARN of a new queue as unknown, so its approval outdated nothing either. The creation of a data store now affects the ARN that it will have. [V5-300](v5-300-creation-lacks-its-arn.md) has the other types.
The test is `TestCreationOfANamedObjectHasAChangeThatAffectsItsName`. The cost is high: new buckets, queues, tables, roles and keys need an approval, and nothing in Azure or Google Cloud is exempt.

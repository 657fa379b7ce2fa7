# V5-180: `aws_default_security_group` rewrote a restricted group

Found by a model that tested the fix of V5-78. Release 0.4 has it too.

**Symptom.** A group was restricted by its ID. The creation of an `aws_default_security_group` said that it affects `security-group/(new)`. Operators approved it, and `apply` added a public rule to the restricted group.

**Cause.** Each creation with an unknown ID counted as a new object. The types `aws_default_*` adopt an existing one, and the default group's ID is unknown even in the write.

**Fix.** Such a creation affects every object of its kind in the account and region, so the ledger and the gate apply the restriction of any of them. The default VPC, subnet, route table and network ACL had no name at all, and are treated in the same way.

The tags of the adopted object are still not read. The creation always escalates, but operators are not told of a freeze tag on it.

**Test.** `TestCreationThatAdoptsAnObjectIsCoveredByTheRestrictionOfEachOne`.

**Cost.** The restriction of any group blocks the adoption of a default group. After an import, the change names the one group.

**The tags are covered now.** The creation of a default group is an error that asks for its import, after which the plan has its tags and the change names its freeze. The group of a VPC that the same `apply` has created has no tags, and still escalates as before. A note in the escalation was not chosen, because it would say the same for every group. The test is `TestExistingDefaultGroupMustBeImported`.

# CA3: the value of a sensitive output entered the log

**Found** by a model that tested the connectors.

**Symptom.** A resource's `path` was logged although an output marked the same text as sensitive.

**Cause.** The mapping collected the marks of resources and variables only.

**Fix.** A scalar output, and each member of a collection, counts like any sensitive value. Members that repeat a whole resource do not, because that has marks of its own.

**Tests.** `TestValueOfASensitiveOutputIsHidden`, `TestMembersOfASensitiveOutputStayOutOfAllChanges`.

**Open.** Terraform requires the mark on a whole output if one member is sensitive. If a member is sensitive elsewhere, or unknown, descriptions withhold its siblings, but those still appear in a rule, grant or deletion, or inside a longer text.
The plan is the same whether or not the author also meant them. 
**Failed attempt.** Hiding every member took ordinary changes from the judges, as in CA5: a rule whose CIDR is output beside a password escalated (`TestOutputWithANewPasswordLeavesItsSiblingsToTheJudges`).

**Cost.** A rule, grant or deletion that contains such a value escalates.

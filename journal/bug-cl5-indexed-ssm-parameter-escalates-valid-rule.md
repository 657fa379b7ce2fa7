# CL5: a plain SSM data source under a computed index makes a valid rule escalate

**Found** by a model that tested the fixes of the connectors. It is a remainder of CJ3, and a regression since d22e779.

**Symptom.** A rule whose CIDR is `data.aws_ssm_parameter.a[each.key].insecure_value` escalates as sensitive. With a constant index, it commits.

**Cause.** The provider always marks the sibling `value`. `omitPlainParameter` ignores that mark only if `relevant_attributes` has the instance's `insecure_value`, and a reference there ends at a computed index.

**Open.** No fix was tried. A read of `value` gives the same reference, so accepting it could log a value that the configuration treats as sensitive.

**Test.** `TestInsecureValueUnderAComputedIndexIsNotSensitive` is expected to fail.

**Cost.** None.

# CH1: a comparison with an unknown ID selected the wrong statement

**Found** by a model that tested the connectors' fixes.

**Symptom.** With `aws_iam_role.this.id == var.admin_role ? "iam:*" : "s3:GetObject"`, operators saw `s3:GetObject`, and the apply granted `iam:*`.

**Cause.** The evaluator traces an unknown string with an artificial prefix, from which cty concluded that it differs from each known string. That held for security groups, policy documents, `jsonencode` and, since the fix of CG3, principals.

**Fix.** `==`, `!=` and `contains` remove the prefix from their operands, also inside collections. Only a comparison with the empty string or null stays known.

**Test.** `TestComparisonWithAnUnknownIDSelectsNoPolicy`. `TestTracingChangesNoFunctionResult` calls each function with and without the prefix.

**Cost.** A value that depends on such a comparison is unknown, so its resource escalates.

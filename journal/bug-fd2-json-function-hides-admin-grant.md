# FD2: a function call in a `.tf.json` file hid a grant or a CIDR

**Found** by a model that tested the fix of FC1. d22e779 has it too.

**Symptom.** Operators could approve an unseen `iam:*` in a partly unknown `jsonencode`, or `0.0.0.0/0` in a `concat`.

**Cause.** The evaluator found calls only in native syntax, so each one in JSON syntax made its expression unknown.

**Fix.** It converts every such expression to native syntax, and not only those with a comparison.

**Test.** `TestFunctionsAreEvaluatedInJSONSyntax`.

**Cost.** The recovered statements and CIDRs need evidence, as in a `.tf` file.

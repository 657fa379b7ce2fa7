# FC1: a comparison in a `.tf.json` file hid a grant

Found by a model that tested the fix of CH1, which caused it.

**Symptom.** A condition on a known variable selected a postponed policy document with `iam:*`. Operators could approve it unseen.

**Cause.** An expression in JSON syntax with any comparison was evaluated without tracing.

**Fix.** Such an expression is parsed into native syntax, so that only the comparison's operands lose their tracing.

**Test.** `TestComparisonWithAnUnknownIDSelectsNoPolicy` expects the same result for both syntaxes.

**Cost.** None.

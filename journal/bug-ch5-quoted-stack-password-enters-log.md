# CH5: a quoted stack password counted as an expression

**Found** by a model that tested the connectors' fixes.

**Symptom.** `"ParameterValue": "Acme.SuperSecret"` entered the log.

**Cause.** The allowlist of CG2 for members of objects ignored the quotes.

**Fix.** Only an unquoted value counts as such a member, a call or an index.

**Test.** `TestOnlyAnUnquotedStackPasswordIsAnExpression`.

**Cost.** None.

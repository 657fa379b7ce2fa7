# CH4: placeholders for stack passwords were refused

**Found** by a model that tested the connectors' fixes.

**Symptom.** Evidence with a `ParameterValue` such as `YOUR_PASSWORD_HERE` or `get_password()` was refused.

**Cause.** The allowlists of CG2 lacked these forms.

**Fix.** They have these placeholders, variables with digits, unquoted calls and indexes, and secret names. Other forms fall under Z3.

**Test.** `TestOnlyAnUnquotedStackPasswordIsAnExpression`.

**Cost.** The scan misses a password of one of these forms.

# Some spellings in a `match` made JavaScript reject valid receipts

**Found** as leads by a model that tested the fix of CB9.

**Symptom.** `r"\"` and `br"a"` were unsupported. `timestamp (x)` and `b"é"` could select another domain than in Go.

**Cause.** The CEL library ends no raw string after a backslash, has no raw bytes, and does not encode bytes in UTF-8. The replacement of its `timestamp` missed a space or comment before the parenthesis.

**Fix.** `verifier-js/expression.js` removes comments and converts such literals to escapes before it replaces the calls.

**Test.** `TestJavaScriptAgreesOnLiteralsAndSpacing`.

**Cost.** None.

# CD8: JavaScript refused a `match` that converts Unix seconds

**Found** by a model that tested the connectors and clients.

**Symptom.** `timestamp(int(x))` and `int(timestamp(x))` were unsupported.

**Cause.** The replacement of `timestamp` had only an overload for strings, and the CEL library has no `int` of a timestamp.

**Fix.** `verifier-js/expression.js` registers both. The library also differed from Go for `int("")`, `duration("0")`, `has` on a list and a macro on an empty string, so those calls are replaced too.

**Test.** `TestJavaScriptAgreesOnLiteralsAndSpacing`, `TestJavaScriptAgreesOnEmptyAndMistypedOperands`.

**Cost.** None.

# CE9: JavaScript refused `string` of a timestamp

**Found** by a model that tested the connectors' fixes.

**Symptom.** Every receipt of a policy with that conversion was unsupported.

**Cause.** The CEL library lacks the overload, also for a duration.

**Fix.** `verifier-js/expression.js` registers both.

**Test.** `TestJavaScriptAgreesOnEmptyAndMistypedOperands`.

**Cost.** None.

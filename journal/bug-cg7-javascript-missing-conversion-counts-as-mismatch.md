# CG7: JavaScript took a missing CEL conversion for a mismatch (partly fixed)

**Found** by a model that tested the connectors' fixes.

**Symptom.** Valid receipts were refused if a match had `int` of a duration or of a `uint`, `has` after a quoted key, or `string` of a sum with a timestamp that has a UTC offset.

**Cause.** The library lacks both conversions, the translation of `has` excluded quotes, and the result of arithmetic has no offset.

**Fix.** `verifier-js/expression.js` adds the conversions and accepts quoted keys. The offset is still lost, because the library implements that arithmetic itself.

**Test.** `TestJavaScriptAgreesOnEmptyAndMistypedOperands`. `TestJavaScriptKeepsTheUTCOffsetInTimestampArithmetic` is expected to fail.

**Cost.** None.

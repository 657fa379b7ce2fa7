# CG7: JavaScript took a missing CEL conversion for a mismatch

**Found** by a model that tested the connectors' fixes.

**Symptom.** Valid receipts were refused if a match had `int` of a duration or of a `uint`, `has` after a quoted key, or `string` of a sum with a timestamp that has a UTC offset.
The tests of the fix showed that a duration plus a timestamp failed too.

**Cause.** The library lacks both conversions, the translation of `has` excluded quotes, and the result of arithmetic has no offset. The library also declares the latter sum as a duration.

**Fix.** `verifier-js/expression.js` adds the conversions and accepts quoted keys. The library's operators cannot be replaced, so it wraps the two methods that they call, to pass on the offset.
In a match with a timestamp, each sum has a dynamic type.

**Tests.** `TestJavaScriptAgreesOnEmptyAndMistypedOperands`, `TestJavaScriptKeepsTheUTCOffsetInTimestampArithmetic`.

**Cost.** None.

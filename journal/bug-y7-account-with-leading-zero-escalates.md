# Y7: an account ID with a leading zero bound nothing

**Found** by a model that tested the fix of T10.

**Symptom.** A grant escalated if its account `012345678901` came from an object variable that also had a boolean member.

**Cause.** One number or boolean in a variable's type made all its numerals count as convertible.

**Fix.** Each member of an object, list, map or set is checked against its own type. A tuple still counts as a whole.

**Test.** `TestVariableBindsNoAccountIfItsConversionCanChangeIt`.

**Cost.** None.

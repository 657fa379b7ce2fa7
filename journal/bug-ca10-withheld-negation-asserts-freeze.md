# CA10: a withheld "false" asserted a change freeze

Found by a model that tested the connectors.

**Symptom.** A narrowing with the tag `ChangeFreeze = "false"` was refused if any sensitive value of the state was `false`.

**Cause.** The copy of a sensitive text is withheld, and `"ChangeFreeze": "(withheld)"` reads as a freeze. Only default tags had the exception for negations.

**Fix.** Every withheld tag that negates a restriction is left out. The fix of CA5 had already removed the reported trigger, a plain SSM parameter.

**Test.** `TestWithheldTagThatNegatesARestrictionAssertsNone`.

**Cost.** None.

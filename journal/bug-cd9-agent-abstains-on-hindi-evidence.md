# CD9: the example agent abstained on Hindi evidence

**Found** by a model that tested the connectors and clients.

**Symptom.** It took a complete prompt for a truncated one.

**Cause.** Its lower bound of the prompt's tokens ended a word at each vowel sign.

**Fix.** The bound ignores combining marks.

**Test.** `TestVowelSignsDoNotSplitWords`.

**Cost.** None: the measurement of the context still detects a truncation.

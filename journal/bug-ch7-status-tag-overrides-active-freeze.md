# CH7: a second status tag lifted an active freeze

**Found** by a model that tested the connectors' fixes.

**Symptom.** With `State = "lifted"`, a rule of a group with `Status = "Under change freeze"` passed the gate.

**Cause.** The fix of CG6 let a status tag negate any other tag.

**Fix.** One status tag cannot lift another. "Under change freeze" blocks the rule, and a bare mention escalates.

**Test.** `TestSecondStatusTagDoesNotLiftAFreeze`.

**Cost.** None.

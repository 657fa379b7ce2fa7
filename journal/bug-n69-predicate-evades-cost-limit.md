# N69: a predicate in `JudgeCase` evaded the cost limit and stopped the log

**Found** by a model that stressed the API.

**How it showed.** A predicate doubled a list 48 times and compared it with itself. The validators used all cores until they were restarted.

**Cause.** CEL charges a comparison after it has run, and walks shared sublists as a tree.

**Fix.** In a predicate that builds lists, each list operand of a comparison is first measured against a budget of a million units. CEL's own costs are unchanged, and so is the verification of certificates. The check of an agent's calibration vote now takes the calibration slot. A policy's `match` has no such budget: it also judges stored entries, and only a policy that operators have signed reaches it.

Limiting each list literal instead fails, because concatenation multiplies it again.

**Test.** Three cases of `TestEvaluationIsBoundedByItsCost`, which do not end without the fix.

**Cost.** One more pass over compared lists; not measured.

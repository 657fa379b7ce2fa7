# T2: a valid predicate no longer compiled

**Found** by a model that tried to break the fixes.

**How it showed.** With `filter` and `x[size(x) - 1] == y` in a policy, no validator started after the upgrade, and earlier certificates failed. No release had this.

**Cause.** The [guard on comparisons](bug-n69-predicate-evades-cost-limit.md) selected its operands by ID, and CEL's planner gives a computed index the same ID.

**Fix.** Each operand gets a call with a new ID, which the guard replaces.

**Test.** `TestEveryFormOfOperandKeepsItsValueBesideABuiltList`.

**Cost.** None.

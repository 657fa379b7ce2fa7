# An ephemeral resource with `count = 0` escalated its plan

**Found** as a lead by a model that tested the connectors. A regression of the fix of P10.

**Cause.** The mapping listed each `ephemeral` block of the sources, whatever its instances.

**Fix.** It skips the block if `count` or `for_each` provably gives it, or a module around it, no instance. The proof uses only constants, operators, locals and variables that are not ephemeral.
It excludes the numbers of root variables, which the plan's JSON rounds.

**Test.** `TestEphemeralResourceWithoutInstancesHasNoEffect`.

**Cost.** None.

# Policies of one name in two accounts collided

Found by a model that tested the connectors.

**Symptom.** Both escalated, because each could overwrite the other.

**Cause.** Principals were identified by name alone.

**Fix.** Policies do not collide if both accounts are bound and differ.

**Test.** `TestRolesOfDifferentAccountsAreDifferentPrincipals`.

**Cost.** None. With the JSON alone and no state, `--account` binds nothing, so both still escalate.

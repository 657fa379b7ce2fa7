# A new grant counted as a narrowing of one in another account

Found by a model that tested the connectors.

**Symptom.** A permanent `*` on `*` escalated instead of being refused.

**Cause.** Principals were identified by name alone.

**Fix.** An old grant counts only with the same bound account, or the same provider block whose credentials do not depend on `for_each`.

**Test.** `TestRolesOfDifferentAccountsAreDifferentPrincipals`.

**Cost.** Moving a permanent grant between two unbound provider blocks is refused.

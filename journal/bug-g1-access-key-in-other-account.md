# An access key took the account of another provider block

Found by a model that tested the connectors.

**Symptom.** A grant through an alias with B's key was certified for A.

**Cause.** The key counted as a binding, and the account came from any caller identity in the plan.

**Fix.** A key binds only the one account that the caller identities and mapped resources of its own block show. With `-refresh=false` and a changed key, the ARNs of the state can be outdated.

**Test.** `TestCallerIdentityBindsOnlyItsOwnProvider`.

**Cost.** A key without such evidence escalates.

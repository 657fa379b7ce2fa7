# A deletion passed for another account

Found by a model that tested the connectors.

**Symptom.** With `--account B` and a state in A, the gate passed on A's approval and backup, and B's log group was deleted.

**Cause.** The ARN's account replaced the bound one, so the state was compared with itself.

**Fix.** The target has only the bound account. A resource escalates if its ARN, or another ARN or caller identity of its provider block, is in another account. A deletion also escalates if its region differs or comes from the environment.

**Test.** `TestDeletionEscalatesUnlessItsARNIsInTheTarget`.

**Cost.** Such deletions need operators.

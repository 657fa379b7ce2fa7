# CD7: `LegalHold = "disabled"` blocked a deletion

**Found** by a model that tested the connectors and clients.

**Symptom.** Each command failed because a hidden tag asserted a legal hold.

**Cause.** The simulated judge's negations lacked `disabled` and `n`.

**Fix.** Both negate a restriction as the value of its own key.

**Test.** `TestDisabledHoldDoesNotBlockADeletion`.

**Cost.** None.

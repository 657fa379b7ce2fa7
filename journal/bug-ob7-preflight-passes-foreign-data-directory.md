# OB7: `preflight` passed another validator's data

**Found** by a model that tested the operator's tools.

**Symptom.** `preflight` exited with 0, and the node with 1.

**Cause.** It only checked that an identity file exists.

**Fix.** The check `data` reads the identity with the node's code, and writes nothing.

**Test.** `TestPreflightFailsForTheDataDirectoryOfAnotherValidator`.

**Cost.** None.

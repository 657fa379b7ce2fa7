# OD4: a running departed validator made a read-only backup unreadable

Found by a model that tested the operator's tools. Every read failed with "validator is recovering", also after the departed validator had stopped.

**Cause.** A read-only node stored and entered each later epoch that it learned of, although nobody had that epoch's snapshot.

**Fix.** It ignores the epochs of a source whose TLS key is a departed validator's. So an older backup still follows a newer one.

**Test.** `TestReadOnlyNodeTakesNoEpochFromADepartedValidator`.

**Cost.** None.

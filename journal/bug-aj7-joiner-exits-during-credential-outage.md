# AJ7: a joining validator exited while `credential_process` failed

Found by a model that tested the fix of [HC4](bug-hc4-epoch-change-during-credential-outage.md).

**Cause.** A node outside the committee runs no session, so it first loaded its credentials when it joined.

**Fix.** It loads them at its start, and logs a warning if that fails.

**Test.** `TestValidatorJoinsWhileItsCredentialProcessFails`.

**Cost.** Its start waits for the program, as that of a member does, and ignores SIGTERM while the program hangs. It still exits if the program fails both then and when it joins.

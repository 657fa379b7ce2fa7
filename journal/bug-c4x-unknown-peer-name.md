# C4x: a mistyped name in `[peers]` passed a rolling restart

Found by a model that tested the fixes of consensus and membership. Each validator was ready, and exited 10 s later, so all four stopped.

**Cause.** The fix of R2 delayed the error, because a later epoch may have the name, and ran the replica meanwhile.

**Fix.** Until all names are known, the node only fetches and receives epochs, and is not ready. A read-only node also accepts the names of the epochs after its backup.

**Test.** `TestValidatorWithUnknownPeerNameExitsWithoutBecomingReady`.

**Cost.** The exit still comes after 10 s.

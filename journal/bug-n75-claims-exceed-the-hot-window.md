# N75: claims entered a full hot window without limit

Found by a model that tested overload.

**Symptom.** With all object stores down, one client's claims took a data directory to 337 MiB, with a window of 128 MiB.

**Cause.** Only proposals checked the window.

**Fix.** A window is full at 7/8, and claims may use the last eighth. An ingress counts each client's claims since the window became full, assumes
that the client does the same at every validator, and refuses it once that exceeds what remains. Refusing all claims would have blocked every gate.
A restart forgets the counts, but not the end of the reserve.

**Test.** `TestClaimsOfOneClientLeaveRoomInAFullHotWindow` in `internal/lab/sim`.

**Cost.** While a window is full, a client's claims fail with `unavailable` after at most a sixteenth of the window.

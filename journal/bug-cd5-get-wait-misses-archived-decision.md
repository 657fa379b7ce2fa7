# CD5: `get ID --wait` timed out for an archived decision

**Found** by a model that tested the connectors and clients.

**Symptom.** It exited with 5, while `get ID` printed the commit.

**Cause.** `WaitByID` never searched the archive.

**Fix.** After 1 s without a result, it searches once while it continues to poll.

**Test.** `TestValidatorsCannotHideAnArchivedDecision`.

**Cost.** A wait of over 1 s takes one more request, and one search of the archive if no validator knows the proposal.

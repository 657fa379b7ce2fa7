# V5-485: a joining validator exited if its `[peers]` named a later member

Found by a model that tested the operators' tools.

**Symptom.** In a moved cluster that had once gained a validator, the next new one exited after 10 s with `peers lists "validator-04", which is not a validator`. The change then gave the committee a stopped member.

**Cause.** A node checks those names against the epochs that it knows. Its seeds give no epoch to a key outside the committee, so it knew only genesis.

**Fix.** A node that waits to join logs the unknown names and keeps waiting, and `preflight` warns of them. The check runs again with the epoch that includes its key.

**A regression.** `preflight` first accepted those names silently. A model that tested the fix misspelled one on two joining nodes. Both exited after the change from four to six, and commits stopped.

**Test.** `TestJoiningNodeWithUnknownPeerNameWaitsForItsEpoch`.

**Cost.** A misspelled name stops such a node only once it has joined.

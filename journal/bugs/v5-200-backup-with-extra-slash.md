# V5-200: A backup inside the deleted resource commits with a fourth slash

**Found** by a model that tested the revised policies.

**How it showed.** The deletion of `file:///data/orders` committed with its backup at `file:////data/orders/copy`. Release 0.4 commits it too.

**Cause.** The first form of revision 5 refused both names. Admitting `file:///` again permitted any number of slashes after a colon, and the test of the prefix compares them literally.

**State.** Open. An edit of a shipped policy changes the simulator's measured profiles, and so needs a full run of the simulator.

**Test.** `decisions/backup-with-extra-slash-inside-resource-commits` in `internal/knownbug/scripts`, as an expected failure.

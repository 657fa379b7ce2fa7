# R2: a key rotation stopped a moved cluster

Found by a model that tested the operator's tools.

**Symptom.** A cluster had moved to other addresses with `[peers]`. After one key rotation it never committed again.

**Cause.** Any membership change made every validator ignore `[peers]`, and dial the outdated addresses in the log. Correcting those needs a quorum.

**Fix.** After a membership change, a validator tries the override and the address in the log in turn. Keys are pinned, so a wrong address does no harm. `[peers]` may now name validators of any epoch, so a cluster can also move after a change. A stopped cluster continues after the upgrade.

**Rejected.** Letting the override always win. Clusters may have kept obsolete entries, which the manual called harmless.

**Test.** `TestMovedClusterContinuesAfterAKeyRotation`.

**Cost.** With two addresses, a reconnection takes up to 250 ms longer. A node reports an unknown name in `[peers]` after 10 s; `preflight` still does so at once.

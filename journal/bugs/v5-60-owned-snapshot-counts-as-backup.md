# V5-60: A snapshot that is deleted with its volume was attested as a backup

**Found by** a model that tested the gateway.

**Symptom.** A claim owned a ConfigMap, which owned the only snapshot. The claim's deletion committed, and the garbage collector deleted the snapshot.

**Cause.** The source compared only direct owners, and the garbage collector follows them transitively.

**Fix.** Unless its `deletionPolicy` is `Retain`, a snapshot counts only if neither it nor its content has any owner, and its namespace exists and is not being deleted. `sharesLifetime` is deleted.

**Test.** `TestSnapshotWithAnyOwnerCountsOnlyIfItIsRetained`, which fails without the fix.

**Cost.** Snapshots that a backup operator owns need `Retain`.

**Not chosen.** Following the owners needs read access to every type. Without that walk no owner graph matters, so the test needs no model of one.

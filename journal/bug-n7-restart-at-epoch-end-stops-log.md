# N7: a restart at the end of an epoch stopped the log

Found by a model that checked recorded histories under faults.

**Symptom.** An epoch's last block was finalized but its proof was not signed, the up-to-date validators restarted, and the quorum needed a validator that had to download a snapshot. Terms changed without end.

**Cause.** A lagging validator asks for the snapshot that the highest certificate names. A restarted validator has only its latest snapshot, which can be later than that. This also happens without an epoch's end, whenever blocks are finalized but no round 3 is certified.

**Fix.** A peer that lacks the requested snapshot names its later one. The lagging validator downloads it once more than `t` peers name the same height and digest. One of them is honest, and keeps snapshots only of finalized blocks. A quorum stored that block, so more than `t` honest holders remain within the fault bound, and liars have no veto.

**Rejected.** Serving the previous stored snapshot. A validator saves only its latest one, so the certified snapshot may never have reached the disk, or may be several behind.

**Tests.** `TestRestartBeforeTheEpochProofKeepsASnapshotAvailable` and `TestRestartAfterUncertifiedSnapshotsKeepsASnapshotAvailable` in the simulator, and `TestSnapshotIsConfirmedOnlyByMoreThanTPeers`.

**Cost.** One new field in a peer message. Stored data is unchanged, so a stopped cluster continues after the upgrade.

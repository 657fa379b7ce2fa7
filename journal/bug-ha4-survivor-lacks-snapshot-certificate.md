# HA4, MB5: restored validators never caught up from one survivor

Found by a model that checked recorded histories under faults. An idle cluster was killed just after a snapshot, and three of four validators were restored from an earlier epoch. Nothing committed again.

**Cause.** A broadcast certificate finalized the snapshot's block, but was stored only with the next vote. After its restart the survivor served a snapshot that no certificate named, which needs more than `t` holders.

**Fix.** A replica appends its certificates when it takes a snapshot. The sync that precedes the snapshot's save covers them.

No certificate names a snapshot from rounds 1 and 2 of a term until round 3 is certified, nor an epoch's last one before the epoch proof. The replica stores and serves such a snapshot together with its predecessor, which the highest certificate names. Peers install that one and execute the later blocks.

**Rejected.** Delaying the save until a certificate names the snapshot fails at an epoch's end, where the votes for that certificate wait for the save.

**Test.** `TestBackupsCatchUpFromOneSurvivorThatCrashedAfterASnapshot`, with all three cases. A model that tested the first fix showed the case of rounds 1 and 2 on real processes (MB5): 4 of 10 runs stalled before the second fix, and 0 of 8 after it.

**Cost.** One more record for each snapshot. In those two cases the predecessor's parts stay on disk, and after a restart in memory, until the next snapshot. Earlier releases cannot read that stored form.

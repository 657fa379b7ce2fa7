# HA4: restored validators never caught up from one survivor

Found by a model that checked recorded histories under faults. An idle cluster was killed just after a snapshot, and three of four validators were restored from an earlier epoch. Nothing committed again.

**Cause.** A broadcast certificate finalized the snapshot's block, but was stored only with the next vote. After its restart the survivor served a snapshot that no certificate named, which needs more than `t` holders.

**Fix.** A replica appends its certificates when it takes a snapshot. The sync that precedes the snapshot's save covers them.

**Limit.** No certificate names a snapshot whose block was finalized in rounds 1 or 2 of a term, until round 3 is certified. If more than `t` disks are lost in that interval and at most `t` holders remain, they could all be lying, so the others still wait.

**Test.** `TestBackupsCatchUpFromOneSurvivorThatCrashedAfterASnapshot`.

**Cost.** One more record for each snapshot.

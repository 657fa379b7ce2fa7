# A diverged validator kept voting and serving

Found by a model that read the consensus code.

**Symptom.** In a scripted test, a replica whose checkpoint differed from a certified one finalized that block, and voted in round 1 of the next term.

**Cause.** The comparison came after the `Finalize` effect, and its result only suppressed later `Certify` effects.

**Fix.** The core compares before it finalizes, so the wrong entries and snapshot of that block are not stored. It then halts, the replica withdraws its view, and the process exits with the cause. Only a quorum's certificate triggers this, so no liar can.

**Limit.** No certificate has the result of a block in round 1 of a term. A divergence there is found one block later, and if that block took a snapshot, the validator needs an empty data directory.

**Test.** `TestDivergedReplicaFinalizesAndSignsNothing`.

**Cost.** One more comparison of checkpoints per block.

# N107: four validators with `f` = 1 cannot replace one (open)

**Found by** a model that tested membership and governance.

**Symptom.** The change is refused with a clear cause. Adding the new validator first works.

**Cause.** The epoch's last entries may be on only a quorum of 3. Without the departing validator and a liar, one honest holder remains, and a bundle needs `t+1` = 2 shards.

**Attempt.** With one data shard in a committee of four, each validator holds the whole bundle, and the test's replacement is accepted. But validators of that build could not restore the evidence that an earlier one had stored: `fewer than 1 validators returned a valid shard`.
The layout follows from the committee's size alone. A fix needs a layout for each epoch in the evidence, the archive and the recovery, and doubles those validators' shards. Existing data would still need two steps. The attempt was discarded.

**Test.** `TestFourValidatorsThatTolerateALiarCanReplaceOne` is expected to fail.

# Y4: after a removal, a change was accepted during an incomplete handover

Found by a model that tested the fixes of C5x and C8x. A stopped validator took over a removed one's index, and the next change needed no `--force`.

**Cause.** The check selected only new names, not a continuing validator that moves to a vacant index.

**Fix.** `FindJoinedValidators` returns both.

**Test.** `TestChangeWaitsForAValidatorThatMovedToAVacantIndex`. `TestChangeWaitsForTheSuccessorOfADepartedValidator` again runs the quorum and redundancy checks too.

**Cost.** The remainder of [C5x](bug-c5x-stopped-successor-blocks-changes.md) also applies to such a validator.

# A1: a handover archived zeros for evidence that still existed

Found by a model that tested the fix of P19. While a departed validator was down and another had lost its disk, a rebuild confirmed a loss and wrote zeros. They stayed when the first returned, so the evidence left with it.

**Cause.** Departed validators counted as holders only for unsealed segments, and a zero row was final. Temporary denials, as from unmounted directories, could also make a rebuild overwrite a good row.

**Fix.** Every validator since the segment's epoch counts as a holder until it denies. A shrink from 13 to 10 therefore needs 9 denials, not 6. An upload copies the stored row instead of writing zeros. Segments with zeros are saved in the progress, and rebuilt until they have none.

**Limit.** That list is lost with the data directory, or in a crash before the progress is saved. The zeros then stay, which takes more than `t` denials first.

**Test.** `TestDepartedValidatorsCountAsHoldersOfASealedBundle`, `TestZeroFilledRowIsRebuiltWhenItsShardsReturn` and `TestRebuildKeepsTheStoredRowOfALostBundle`.

**Cost.** One field in the progress. After a loss, one rebuild every 10 minutes. Once `t+1` validators have left since its epoch, an object with a lost bundle cannot be rebuilt.

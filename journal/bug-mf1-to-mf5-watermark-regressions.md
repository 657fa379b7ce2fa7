# MF1 to MF5: regressions of the first fixes of ME1, ME2 and ME4

Found by a model that tested [those](bug-me1-me2-restore-drops-empty-blocks.md) [fixes](bug-me4-relocated-validator-adopts-obsolete-watermark.md) with real processes.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| MF1 | One empty disk and one absent validator stopped the log: an uncertified vote required an answer of all | Only the term of a vote without entries counts, and it delays no recovery | `TestUncertifiedVoteOfALostDiskDoesNotBlockAQuorum` |
| MF2 | Validators that skipped terms vouched for nobody, so no quorum could end those terms | They vouch | `TestValidatorsThatSkipTermsVouchForReinstalledOnes` |
| MF4 | A slow watermark disk let no term start, because each of its first rounds waited for a sync | The term is recorded once, in the background | `TestVoteWithoutEntriesDoesNotWaitForTheRecordOfItsTerm` |
| MF3, MF5 | An upgrade on an empty disk, or late in a shared directory, discarded the validator's own record. That stopped or forked the log | Only both conditions together discard it. Either makes it [a lower bound](bug-me4-relocated-validator-adopts-obsolete-watermark.md), so more than `t` empty disks can still stop the log | `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease` |

**Cost.** The earlier fixes cover fewer cases; their entries list the limits.

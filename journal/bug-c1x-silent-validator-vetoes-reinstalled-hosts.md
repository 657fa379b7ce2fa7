# C1x: one silent validator kept reinstalled validators from signing

Found by a model that tested the fix of N3. Five of 16 validators were reinstalled and another one was silent. Fifteen ran, but nothing committed.

**Cause.** Recovery accepted `N - quorum + f + 1` witnesses instead of a quorum only once all validators had replied.

**Fix.** It accepts them once all but `f` have replied. They still include an honest signer of any proof of the epoch's end.

**Rejected.** Always accepting the lower count. Two of four founders with `f` = 0 would then suffice, although the grown committee may tolerate a liar among them.

**Test.** `TestSilentValidatorDoesNotBlockReinstalledValidators`.

**Cost.** The remaining cases of N3 need `f` fewer reinstalled hosts. If `f` exceeds about `t/2`, as with 4 validators and `f` = 1, `t` reinstalled and `f` silent validators still wait:
the others could be liars and validators that missed the epoch's end.

**No fix exists for the rest.** The `N - t - f` remaining witnesses are then at most `N - quorum + f`. Take four founders with `f` = 1 that grew to seven, so that `t` = 2. One missed the change, one lies, and one is reinstalled.
The last receives the same replies as if two honest peers ran and the third were silent. If it signed, two faults would fork the log. A validator whose two local records are both corrupt is in the same state.
`TestSilentValidatorOfFourDoesNotBlockAReinstalledValidator` and `TestSilentValidatorOfFourDoesNotBlockTwoCorruptRecords` are expected failures.

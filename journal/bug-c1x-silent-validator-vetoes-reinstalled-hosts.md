# C1x: one silent validator kept reinstalled validators from signing

Found by a model that tested the fix of N3. Five of 16 validators were reinstalled and another one was silent. Fifteen ran, but nothing committed.

**Cause.** Recovery accepted `N - quorum + f + 1` witnesses instead of a quorum only once all validators had replied.

**Fix.** It accepts them once all but `f` have replied. They still include an honest signer of any proof of the epoch's end.

**Rejected.** Always accepting the lower count. Two of four founders with `f` = 0 would then suffice, although the grown committee may tolerate a liar among them.

**Test.** `TestSilentValidatorDoesNotBlockReinstalledValidators`.

**Cost.** The remaining cases of N3 need `f` fewer reinstalled hosts. If `f` exceeds about `t/2`, as with 4 validators and `f` = 1, `t` reinstalled and `f` silent validators still wait:
the others could be liars and validators that missed the epoch's end.

**Open.** `TestSilentValidatorOfFourDoesNotBlockAReinstalledValidator` shows what remains, as an expected failure.

# V5-88: the JavaScript gate refused its granted claim after the first epoch

Found by a model that compared both verifiers on the receipts of recorded runs.

**Symptom.** After any change of parameters or members, the log granted a claim, but `claimChanges` refused each receipt with `configuration reference or excerpt is incomplete` until its timeout. The authorization was used up.

**Cause.** The verifier accepted an entry without a configuration reference only in epoch 1. The entry of a claim has none in any epoch, unless it claims exemptions. No test claimed after a change.

**Fix.** Exactly those claims need no reference, as in Go's `verifyEntryUnder`.

**Test.** `check-claims.js` now changes a parameter first, so all its claims, denials and results are of epoch 2.

**Cost.** None.

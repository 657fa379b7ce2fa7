# V5-275: a data directory that was replaced under a running validator never got its epoch proofs

Found by a model that tested the core with a recorded history.

**Symptom.** After one change of parameters, each validator's disk was swapped in turn while it ran. All caught up and reported a complete history. After the next restart, all logged `data directory belongs to a later epoch`, and nothing committed.

**Cause.** The file `epochs` was written only on entering an epoch, and the scrub repaired only files that existed when the store was opened.

**Fix.** Each opening of the store writes the proofs that the process knows, unless the directory has at least as many. That follows the check of the directory's identity, because a disk of another log must stay untouched.
The other files that are written once are the proof of a second history, which peers send again, and the probe's baseline, which is measured again.

**Test.** `TestDataDirectoryThatIsReplacedUnderARunningValidatorRegainsItsEpochs`, which fails without the fix.

**Cost.** One more read of that file at each opening.

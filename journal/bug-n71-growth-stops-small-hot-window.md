# N71: adding a validator stopped all with a small hot window

Found by a model that tested membership. A seventh validator raised `t` and with it the minimum of `hot_window_bytes`, and the other six exited.

**Cause.** Each epoch was checked like a first start.

**Fix.** The minimum is enforced only in the first epoch. Later the validator goes on, and logs the size that it should have. A full window gets an early seal, so the minimum is not needed for progress.
Refusing the change on the validators' reported sizes would give a liar a veto.

**Test.** `TestSmallHotWindowIsRefusedOnlyInTheFirstEpoch`.

**Cost.** A window below the minimum makes smaller segments, and can delay admission.

# `dev` did not start after an edit of its genesis

Found by rerunning the scripts of N29 and N51. They edit the archive parameters in genesis, delete each node's subdirectories and start `dev` again. No validator became ready.

**Cause.** The fix of [N3](bug-n3-reinstalled-founders-fork.md) requires a first-start marker, which the earlier log had consumed.

**Fix.** `dev` runs every validator of its log, so no later committee can run elsewhere. It marks a first start if no node has data or a watermark of that log. Both scripts pass unchanged.

**Test.** `TestOnlyAClusterWithoutAnyStateOfItsLogGetsFirstStartMarkers`.

**Cost.** As in d22e779, `dev` begins anew once all data and all watermarks are deleted.

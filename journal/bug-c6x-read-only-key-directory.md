# C6x: the first start failed with a read-only key directory

Found by a model that tested the fixes of consensus and membership. All validators exited, although `watermark_directory` was writable.

**Cause.** The fix of N3 required the deletion of the marker beside the key.

**Failed.** Keeping a read-only marker, and counting it only with an empty data directory, [reopened a fork](bug-y3-read-only-marker-fork.md) and was undone.

**Fix, for later validators.** After epoch 1, a validator ignores such a marker with a warning, and starts through its peers' witnesses.

**No fix exists for founders.** After the loss of their writable directories, founders have exactly the files of their first start. If that start succeeds without a writable marker, so does the fork.
The start and `preflight` refuse the marker, and say to move it to `watermark_directory`.

**Tests.** `TestLaterValidatorIgnoresAReadOnlyMarker`, and `TestFirstStartSucceedsWithAReadOnlyKeyDirectory` as an expected failure.

**Cost.** A founder needs a writable marker. A later validator with a read-only one waits for its peers' witnesses.

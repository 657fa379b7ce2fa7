# C6x: the first start failed with a read-only key directory

Found by a model that tested the fixes of consensus and membership. All validators exited, although `watermark_directory` was writable.

**Cause.** The fix of N3 required the deletion of the marker beside the key.

**Failed.** Keeping a read-only marker, and counting it only with an empty data directory, [reopened a fork](bug-y3-read-only-marker-fork.md) and was undone.

**Open.** The start and `preflight` refuse such a marker, and say to move it to `watermark_directory`.

**Test.** `TestFirstStartSucceedsWithAReadOnlyKeyDirectory`, an expected failure.

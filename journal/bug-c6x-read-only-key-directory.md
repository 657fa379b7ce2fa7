# C6x: the first start failed with a read-only key directory

Found by a model that tested the fixes of consensus and membership. All validators exited, although `watermark_directory` was writable.

**Cause.** The fix of N3 required the deletion of the marker beside the key.

**Fix.** A marker in a read-only directory stays, and counts only while the data directory is empty. It therefore never makes a restored backup a witness.
The validator and `preflight` ask for its deletion.

**Test.** `TestReadOnlyMarkerCountsOnlyForAnEmptyDataDirectory`.

**Cost.** Until an operator deletes the marker, a host that loses both its data and its watermark directory lacks the protection of N3. Nothing on it differs from a new host.

# N13: corruption that the scrub had found was forgotten

Found by a model that tested the archive. An object was truncated in three of four stores. Every scrub logged it, but the redundancy stayed positive, and eviction deleted the last copy.

**Cause.** The record was dropped after each of the first 59 failed rebuilds, and at the end of a pass. After a restart, a check of the trailer alone cleared it too.

**Fix.** Corrupt segments are a list that is saved with each snapshot and checked in turn. Only a rebuild or a good read of the whole object removes one.

**Test.** `TestCorruptObjectCountsAsMissingUntilItIsRebuilt`.

**Cost.** One more field in the saved progress.

**The original script** expects the damage to last, but validators now [rebuild the objects from their disks](bug-n17-objects-not-rebuilt-from-disks.md). With one line that makes those writes fail, it passes, and fails on d22e779:

```diff
         path = cluster.list_shard_objects(node_index)[2]
+        os.makedirs(path + ".tmp/occupied")  # The write of a rebuilt object fails.
         os.remove(path) if IS_CONTROL else os.truncate(path, 4096)
```

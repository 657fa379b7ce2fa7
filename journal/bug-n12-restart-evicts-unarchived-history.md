# N12: a restart deleted the last copy of history

Found by a model that tested the archive. Three of four object stores had lost their objects, and eviction was suspended. A rolling restart then deleted the oldest partition on every disk.

**Cause.** The suspension was off after a start, and only a replica that had caught up set it. Snapshots that were saved while catching up evicted before that.

**Fix.** The archive suspends eviction when it starts, and whenever the replica falls behind. Only current reports from enough peers lift that. A validator's own objects also count as missing until it has probed its object store.

**Test.** `TestRestartedValidatorEvictsOnlyAfterItsPeersHaveReported` and `TestObjectsCountAsMissingUntilTheFirstProbe`.

**Cost.** Nothing is evicted for about 5 s after a start or an epoch change.

**The original script** expects the damage to last, but validators now [rebuild the objects from their disks](bug-n17-objects-not-rebuilt-from-disks.md). With one line that makes those writes fail, it passes, and fails on d22e779:

```diff
         for path in cluster.list_shard_objects(node_index):
+            os.makedirs(path + ".tmp/occupied")  # The write of a rebuilt object fails.
             os.remove(path)
```

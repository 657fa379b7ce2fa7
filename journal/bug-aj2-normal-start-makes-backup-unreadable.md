# AJ2: a normal start beside a departed validator makes a backup unreadable

Found by a model that tested the fix of OD4. Open; another restore of the backup serves it.

**Cause.** The normal start stores the later epoch's proof, and `--read-only` then enters that epoch without its snapshot.

**Not tried.** A read-only node could start in the epoch of its snapshot, but it selects the epoch before it opens the store.

**Test.** `TestReadOnlyNodeIgnoresAStoredEpochWithoutItsState` is expected to fail.

**Cost.** None.

# The storage tests could deadlock

Found in a run of `.ci/run` on busy CPUs, where `TestScrubAloneRestoresLostDerivedData` never ended.

**Cause.** Pebble's in-memory file system takes a read lock twice in `Link` and `Lock`. The tests copy that file system before each write, also for Pebble's background deletions, and the copy's write lock can arrive in between. Validators do not use that file system.

**Fix.** The tests' recorder excludes its copies from those two methods. It records the same writes.

**Test.** `TestCrashRecorderCapturesConcurrentLinks`.

**Cost.** None.

# N70: an epoch change stopped the log while the object stores were down

Found by a model that tested the archive. With three of four object stores down, a parameter change left every validator unavailable, although none had restarted.

**Cause.** Each epoch starts a new replica, which read the watermark in the object store again before it signed. No peer had recovered, so none could vouch.

**Fix.** A process carries the watermark from one replica to the next. The new one still reads the object store's copy before it writes it, but does not wait for that.

**Test.** `TestEpochChangeDoesNotWaitForTheObjectStores`.

**Cost.** None. A restart of all validators still waits for the object stores.

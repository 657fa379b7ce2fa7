# A read-only `audit` failed on backups of different times

Found by a model that tested the archive. The entries of the latest backup had no evidence, although `recover` restored it.

**Cause.** Too few backups had the shards, and none knew the segment that was sealed later.

**Fix.** A read-only replica locates such a bundle with the catalog of its anchor.

**Test.** `TestBackupReadsEvidenceThatWasSealedAfterIt`.

**Cost.** None.

# OE4: an S3 store whose writes alone hang is reported after 60 s

Found by a model that tested the operator's tools. `declog_archive_write_failing` rose after 60 s if only writes hung, and after 9 s if all requests did. Commits continued.

**Cause.** The watchdog only reads. A write fails at the S3 client's timeout of 60 s for response headers, or after 2 minutes in all.

**Open.** The bound of 10 s has always been for reads, but the manual's "or hangs" did not say so. It now gives both bounds.
No fix was tried: a write timeout of 10 s would stop the uploads to a slow store that works, and a probe that writes would add a request every few seconds.

**Test.** `TestHangingS3WriteFailsAsSoonAsAHangingRead` is expected to fail.

**Cost.** None.

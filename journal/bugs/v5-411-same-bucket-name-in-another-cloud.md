# V5-411: a backup under the same bucket name in another cloud is refused

Found by a model that tested the fix of [V5-200](v5-200-backup-with-extra-slash.md), which caused it.

**Symptom.** The deletion of `s3://orders` was refused if its backup was `https://storage.googleapis.com/orders/copy`.

**Cause.** `setAuthority` recognized a provider's host, but did not narrow the kinds of store.

**Fix.** A host of S3, Cloud Storage or Azure Storage selects that kind of store.

**Test.** `TestBucketOfTheSameNameInAnotherCloudIsOutside`. On real processes, the deletion above was refused before the fix and commits after it.

**What stays refused.** `s3://orders` with `b2://orders/copy`, or with any other unlisted scheme. The scheme `s3:` also names the buckets of compatible stores, so both names can be one bucket.

# V5-411: a backup under the same bucket name in another cloud is refused

Found by a model that tested the fix of [V5-200](v5-200-backup-with-extra-slash.md), which caused it.

**Symptom.** The deletion of `s3://orders` is refused if its backup is `https://storage.googleapis.com/orders/copy`.

**Cause.** `setAuthority` recognizes a provider's host, but does not narrow the kinds of store. The fix of V5-200 stays, because it replaced a wrong commit by this refusal.

**Test.** `TestBucketOfTheSameNameInAnotherCloudIsOutside`, an expected failure. No fix was tried yet.

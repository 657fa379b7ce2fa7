# V5-75: A versioned backup or a non-ASCII tag blocked an S3 attestation

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** After one overwrite, a bucket whose versions all had copies was `incomplete`. With the tag `team=Zürich`, every query for a bucket failed.

**Cause.** The source listed all versions of the bucket, but only the current ones of the backup. And minio-go validates the tags that it reads as if they were written to MinIO's server.

**Fix.** If a noncurrent version has no current copy, the source lists the backup's versions. A current object still needs a current copy, because a lifecycle rule can expire the others. The source's transport decodes the tags itself.

**Tests.** `TestNoncurrentVersionNeedsAnyVersionOfItsCopy` and `TestEveryTagThatAServerReturnsIsRead`.

**Cost.** A second listing, which needs the permission to list the backup's versions.

**Not chosen.** A presigned request would avoid the parser too, but a bucket's policy can deny that form of authentication.

# V5-443: some values of `resource_prefix` made the policy refuse every deletion

**Found** by a model that tested the second version of [`mayContain`](v5-200-backup-with-extra-slash.md), which caused it.

**How it showed.** With the prefix `s3/`, `gcs/`, `s3/eu/`, `minio:`, `eu:bucket/` or `urn:ceph:`, each backup that the shipped S3 attestor had verified was refused.

**Cause.** Two names in unknown notations counted as overlapping if they shared a word, and the prefix is such a word.

**Fix.** Names that continue one literal prefix with different buckets are separate, unless the rest of the location has the rest of the resource before its end.

**Test.** `TestBackupOfTheS3AttestorIsOutsideUnderEachPrefix` fails without it.

**Cost.** Under such a prefix, a backup bucket whose name continues the deleted one's after a dot is still refused, because it can be the same host with its domain.

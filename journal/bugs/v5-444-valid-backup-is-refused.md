# V5-444: a valid backup in an unknown notation is refused

**Found** by a model that tested the second version of [`mayContain`](v5-200-backup-with-extra-slash.md), which caused it.

**How it showed.** Nine valid pairs were refused, such as `bucket/orders` with `vault/orders/2024-01-01T00:00:00Z`.

**Cause.** A colon in any segment made a relative name unknown. A name in an unknown notation is refused if it shares identifying words with the other.

**Fix, in part.** A later segment of a relative name can have colons between digits. That repairs three of the nine. `TestDatedOrSuffixedBackupIsOutside` fails without it.

**What stayed open in release 0.5.** The other six have an unknown notation and shared words, such as `projects/shop/instances/db` with `gs://shop/backups/db.sql`, or `postgres://db/orders` with `pgbackrest:orders:20240101F`.
They have the shape of pairs that must be refused, such as `projects/shop/buckets/orders` with `gs://orders/copy`. Only further listed notations would separate them, and each earlier list caused wrong commits.

A model that tested the repairs found two more, which the shipped S3 attestor can produce with a `resource_prefix` such as `minio/` or `s3/`: a key with a colon, and a backup in the same bucket beside a key with `=`. It refused 109 of 1,281 generated valid pairs, none with the default prefix, an ARN, `s3://` or `gs://`.

**Closed in version 6.** The policy compares [the IDs of two stores](../decisions/stated-stores.md), and no names. `TestBackupInAnotherStoreSupportsADeletionWhateverItsName` has three pairs that revision 5 refuses.

# V5-200: A backup inside the deleted resource commits with a fourth slash

**Found** by a model that tested the revised policies.

**How it showed.** The deletion of `file:///data/orders` committed with its backup at `file:////data/orders/copy`. Release 0.4 commits it too.

**Cause.** The first form of revision 5 refused both names. Admitting `file:///` again permitted any number of slashes after a colon, and the test of the prefix compares them literally.

**Fix.** Predicates have the function `mayContain`, which parses both names into a kind of store, a host and path segments, and the policy refuses a location that the resource may contain. A name without a host and an unknown scheme count as the same store as any that they could be.

**A wrong first fix.** It demanded one spelling of each name by itself. A model that tested it found that this refused Google's `//bigquery.googleapis.com/...`, `hdfs:///backups` and `host:/srv/backups`, and still passed `%20`, `:443` and `user@` in an `https` URL. A spelling matters only beside a name that it could equal.
A second version compared the two schemes, and made a receipt 284 bytes larger than its limit.
A third listed the forbidden spellings of four schemes. Two testers passed it with `S3:///`, `//data.v1/`, `dbfs:///`, `s3a:///` and the default port of HDFS.
A fourth listed the accepted pairs of forms. A model that tested it committed six more backups inside their resources, such as `s3a://B/copy` in `arn:aws:s3:::B` and `s3://B/copy` in `bucket/B`; three of them were regressions. It also found valid pairs refused, such as a `postgres:` URL with a backup at `abfss:` or `b2:`.
All four failed for one reason: CEL cannot extract a substring, so a pattern can classify a name but cannot compare the buckets of two notations. A test of the fourth even required `arn:aws:s3:::orders` to pass as the backup of `bucket/orders`. That pair is now required to fail.

**Test.** `TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource`, `TestOtherNotationOfAStoreHidesNoBackupInsideTheDeletedResource` and `TestBackupInAnotherStoreSupportsADeletion`. The script is `decisions/other-spelling-hides-backup-inside-resource`.

**Cost.** Names that may be in one store are refused if their paths coincide, such as `bucket/orders` with `https://vault/orders`. The policy is 1,287 bytes smaller than with the fourth attempt. No comparison of text finds a link, a mount, an access point or a second host name.

**A test that the fourth attempt exposed.** It gave the simulator another run, and `TestIngressBypassesPanelsOfValidatorsThatNeverEndorse` failed with 142 ms against a limit of 128 ms. It compared the maxima of two samples of 20, and with another seed commits take 142 ms after the faults have ended too. It now bounds the blocks of every commit, and the 90th percentile of the time.

**A wrong guess.** We avoided a new function because it changes which votes are valid. But version 5 changes that anyway, no earlier policy can name the function, and the JavaScript verifier evaluates no predicates.

## Unknown notations

A model that tested `mayContain` found eight more pairs that committed: a user before `HOST:/PATH`, `mongodb+srv` and `jdbc:` URLs, a drive letter, `/dbfs` as a `file` URL, a self link of Google Cloud Storage, and an Azure account's resource ID.

**Cause.** The parser took every name that it did not know for a plain path, so a difference of notation counted as a difference of location.

**Fix.** Paths are compared only if both names are in a listed notation, or in the same hierarchy of one cloud. Any other name may be in every store, and is separate only if it lacks the words that identify the other name. The policy files are unchanged.

**Test.** `TestBackupInsideTheResourceIsFoundUnderEachNotation`, `TestBackupInsideAWholeAccountOrHostIsFound` and `TestOrdinaryBackupIsOutside`. On real processes, seven such deletions committed before the fix and none after it, and the valid ones still commit.
A comparison of both versions on the names of the tests showed that only pairs in different kinds of store have become separate.

**Cost.** Some valid pairs in mixed or unknown notations are refused, such as `s3://orders` with `https://backup.example.com/daily/orders`, or `db:orders` with `backup:orders`.

**Rejected.** Refusing every unknown notation would refuse all deletions of a resource such as `db:orders`, even with a backup at `s3://vault/17`.

## Hosts that are buckets, and what stays open

A model that tested the second version committed twelve more backups inside their resources, such as restic's `s3:s3.amazonaws.com/orders/restic` in `s3://orders`, and `nas:/srv/orders/copy` in `/srv/orders`.

**Cause.** The parser trusted `SCHEME:REST` without a slash, and took the host of an unlisted scheme for a machine, although it can be a bucket.

**Fix.** `SCHEME:REST` and S3's VPC endpoints are unparsed. The host of an unlisted scheme and a subdomain can be a bucket. A local path can be on any named machine, unless the paths are equal, as those of a mirror are. A name of one segment contains its continuations after a dot.

**Test.** `TestBackupInsideTheResourceIsFoundInAllPairsOfReportedNotations` fails without it.

**Cost.** More ambiguous pairs are refused: `/srv/orders` with `vault:/srv/orders/2024`, `orders.csv` with `orders.csv.bak`, and `db:orders` with `https://vault.example.com/orders/2024`.

**Rejected.** One rule for all notations, which refuses a location that has the resource's segments in order before its end, would refuse the ordinary `s3://orders` with `b2://vault/orders/2024`. It applies only to unparsed names and endpoints.

**What stayed open in release 0.5.** `dataset/shop.orders.backup_2024` counts as outside of `dataset/shop.orders`. The S3 attestor emits the same shape for two buckets, so the text cannot decide it.
After a shared prefix, a host can also pass for a bucket: `s3:minio.example.com/orders` counts as outside of `s3:orders`. Each tester so far has found further notations.
A complete fix needs attestors that state a store and a path as separate members.

**The last test.** A further model compared the versions on generated pairs of names. Of 24,380 backups inside their resources, the fifth attempt missed 10,970 and the present rule 2,436.
Two kinds of pairs that the fifth refused now commit, which it showed on real processes: `s3://orders` with `https://storage.googleapis.com/orders/copy`, and `s3://minio:9000/orders` with `sftp://minio:8022/orders/copy`. Both reach one store through a second protocol. They are the price of V5-411.

## Closed in version 6

The attestor states both stores, and the policy compares their IDs. [The decision](../decisions/stated-stores.md) has the options.

**Test.** `TestBackupInTheStoreOfItsResourceSupportsNoDeletion` has the four pairs above, and also shows that revision 5 accepts each. `TestStoredPolicyThatCallsMayContainCommitsNothing` covers an upgraded log.

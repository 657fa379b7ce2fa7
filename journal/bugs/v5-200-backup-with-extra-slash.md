# V5-200: A backup inside the deleted resource commits with a fourth slash

**Found** by a model that tested the revised policies.

**How it showed.** The deletion of `file:///data/orders` committed with its backup at `file:////data/orders/copy`. Release 0.4 commits it too.

**Cause.** The first form of revision 5 refused both names. Admitting `file:///` again permitted any number of slashes after a colon, and the test of the prefix compares them literally.

**Fix.** The policy accepts only listed pairs of names: one is neither a URL nor an absolute path, they are in different kinds of store, or both have the same form, in which a name has one spelling. It also compares `s3://BUCKET` with the bucket's ARN, and takes `\`, `?`, `#` and `@` after the resource as separators.

**A wrong first fix.** It demanded one spelling of each name by itself. A model that tested it found that this refused Google's `//bigquery.googleapis.com/...`, `hdfs:///backups` and `host:/srv/backups`, and still passed `%20`, `:443` and `user@` in an `https` URL. A spelling matters only beside a name that it could equal.
A second version compared the two schemes, and made a receipt 284 bytes larger than its limit.
A third listed the forbidden spellings of four schemes. Two testers passed it with `S3:///`, `//data.v1/`, `dbfs:///`, `s3a:///` and the default port of HDFS.

**Test.** `TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource`. The script is `decisions/other-spelling-hides-backup-inside-resource`.

**Cost.** Two names in one kind of store need the same form, also if their hosts differ. The policy, and so a receipt that holds it, grows by 1,015 bytes. No comparison of text finds a link, a mount, a second host name or an unlisted second scheme of one store.

**A test that the new policy exposed.** It gave the simulator another run, and `TestIngressBypassesPanelsOfValidatorsThatNeverEndorse` failed with 142 ms against a limit of 128 ms. It compared the maxima of two samples of 20, and with another seed commits take 142 ms after the faults have ended too. It now bounds the blocks of every commit, and the 90th percentile of the time.

**Rejected design.** Comparing the names without their slashes needs a function that the predicates' environment lacks, and adding one changes which votes are valid.

**Review of that test.** A model that did not write the change found it weaker: the two slowest commits had no bound in time. The old baseline was wrong, because healthy commits take up to 128 ms or about 162 ms, and a sample of 20 can lack the slow ones, as on seed 3.
The slowest commit is now bounded again, with the old margin of 20 ms, against a baseline of 100 commits. The bound on the blocks stays. Seeds 0 to 7 pass.

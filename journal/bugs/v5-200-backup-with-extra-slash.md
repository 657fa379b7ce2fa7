# V5-200: A backup inside the deleted resource commits with a fourth slash

**Found** by a model that tested the revised policies.

**How it showed.** The deletion of `file:///data/orders` committed with its backup at `file:////data/orders/copy`. Release 0.4 commits it too.

**Cause.** The first form of revision 5 refused both names. Admitting `file:///` again permitted any number of slashes after a colon, and the test of the prefix compares them literally.

**Fix.** If both names are URLs of `file`, `hdfs`, `http` or `https`, neither may have a wrong number of slashes, `%`, `\`, `?`, `#`, `@`, a default port or a dot before a slash, and `file` has no host. `s3:` and `gs:` take exactly two slashes, and a name may begin with `//` only before a host with a dot.

**A wrong first fix.** It demanded one spelling of each name by itself. A model that tested it found that this refused Google's `//bigquery.googleapis.com/...`, `hdfs:///backups` and `host:/srv/backups`, and still passed `%20`, `:443` and `user@` in an `https` URL. A spelling matters only beside a name that it could equal.
A second version compared the two schemes, and made a receipt 284 bytes larger than its limit.

**Test.** `TestOtherSpellingOfAURLHidesNoBackupInsideTheDeletedResource`.

**Cost.** Two such URLs need plain spellings, also if their hosts differ. No comparison of text finds a symbolic link, one store under two schemes or host names, or the spellings of an unlisted scheme.

**Rejected design.** Comparing the names without their slashes needs a function that the predicates' environment lacks, and adding one changes which votes are valid.

**What stays open.** A model that tested the last version still committed a backup inside its resource with `S3:///`, `//data.v1/`, `dbfs:///` and the port 8020 of `hdfs`.

**State.** Two testers showed that the last edit of the policy passes `S3:///`, `//data.v1/`, `dbfs:///` and `s3a:///` again, as release 0.4 does, and never covered the default port of HDFS. One suggests applying the rule on slashes whenever both names have one scheme. The script is `decisions/other-spelling-hides-backup-inside-resource`.

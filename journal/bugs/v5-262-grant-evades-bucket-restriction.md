# V5-262: A grant evaded the restriction of a bucket's name

**Found by** a model that tested the clients and connectors.

**Symptom.** Under a restriction of `bucket/invoices*`, a grant of `s3:DeleteObject` on `arn:aws:s3:::invoices/*` committed and was written.

**Cause.** A bucket that a plan changes has both names, but a granted one had only its ARN.

**Fix.** A granted ARN also affects its name as a bucket, role, user, group or security group. A wildcard in its service or kind selects each of those that it can match.
The same model then showed that an ARN in any other attribute, such as the destination of a replication, evaded that restriction too. The gate now compares each ARN under these names (`TestRestrictionOfANameCoversAnAttributeWithItsARN`).

**Test.** `TestRestrictionCoversAGrantUnderEachNameInEachTypeOfPolicy`.

**Cost.** A team that approves such a grant needs both names in its scope.

# V5-77: a table's deletion destroyed its replica under a legal hold

Found by a model that tested the Terraform connector; a review added the replica of a secret.

**Symptom.** Operators restricted the ARN of a DynamoDB replica. The deletion of the primary committed as one `data.delete`, and `apply` destroyed both tables.

**Cause.** The mapping assumed that a deletion destroys only its own ARN, and ignored every block that it did not know.

**Fix.** A deletion commits only if each of its blocks is in a list of settings, which was taken from the schema of the AWS provider 6.46. Any other block escalates it, and adds the store's ARN in that block's region to `terraform.affects`. So does an update that removes or alters such a block. The member clusters of an ElastiCache replication group are affected names too.

The review proposed `*` as the region. The ledger takes a wildcard for any continuation, so one hold on any table would have blocked the removal of every replica for years. The wildcard remains only for a block without a loggable region.

**Test.** `TestRestrictionOfAReplicaCoversItsDestruction`.

**Cost.** The deletion of a replicated store escalates, as does one with a block of a later provider version.

# V5-300: An approved creation does not outdate an attestation of the object's absence

**Found by** a model that fixed [L11](l11-exempt-change-and-evidence.md), by reading the code.

**Symptom.** The approved creation of a topic affects only its Terraform address, so evidence that depends on the topic's ARN stays valid. A unit test shows the names; no cluster was run.

**Cause.** A plan has the ARN of a new object as unknown, and only a table of types can build it from the arguments.

**Fix, in part.** The table has buckets, principals, functions, log groups, tables, repositories, streams, secrets and queues.

**Open.** A wildcard for all other types would be sound, and was rejected on paper. Each creation would outdate all dependent evidence in the log, and under `declog apply` its open claim would block the deferred rules and grants of its own plan.
The expected failure is `TestCreationOfATopicAffectsItsARN`.

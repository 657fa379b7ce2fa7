# V5-300: An approved creation did not outdate an attestation of the object's absence

**Found by** a model that fixed [L11](l11-exempt-change-and-evidence.md), by reading the code.

**Symptom.** The approved creation of a topic affects only its Terraform address, so evidence that depends on the topic's ARN stays valid. With OpenTofu and a development cluster, a deletion whose evidence depended on that ARN passed the gate after the creation.

**Cause.** A plan has the ARN of a new object as unknown, and only a table of types can build it from the arguments.

**First fix, in part.** The table has buckets, principals, functions, log groups, tables, repositories, streams, secrets, queues and topics.

**Failed attempt.** The ledger compares fingerprints of exact names, and the only key that every reader has is that of a wildcard. So without a change of the protocol, a wildcard is the one rule that covers all types.
It was built for each creation whose ARN, or outside AWS whose ID, is unknown and not in the table. It blocked that deletion. It also blocked two harmless changes that pass without it:

- a deletion in another plan, whose evidence depended on an unrelated ARN;
- a deferred public rule of the topic's own plan, which had to wait for the result of its own run, so that `declog apply` exited with 1.

By the rules of the ledger, every claim in the log with a dependency would likewise wait during each such creation, and for one to two execution windows after a failed one. No shipped attestor reports the absence of a cloud object favorably, so the attempt was dropped as worse than the bug.

**Fix.** In protocol version 6, every approved creation writes one key, and [every dependency reads it unless its attestor states that the object exists](../decisions/stated-existence.md).
The tests are `TestCreationOutdatesEvidenceThatDoesNotStateExistence` in the ledger and `TestLedgerRecognizesEveryCreation` for the plans.

**A model that tested the Terraform fixes disputed that the protocol must change.** It noted that one row fixes topics, which was added. It also proposed that `attest` adds the last segment of an ARN as a further dependency, and that a creation writes that key to `terraform.affects`.
That was not tried. It covers only evidence from the new `attest`, and objects of any type and account that share a name would outdate each other's evidence.

**A model that did not write the fix got past it with a renaming.** `declog plan` of an update of `aws_db_instance` from the identifier `old` to `new` affects only the old ARN, and an update wrote no key. The ledger's own test showed that evidence of an absence then passes.
An approved update now writes the key too, because no table says which updates rename an object or add an inline one. The cost is that it outdates all evidence without the statement. A deletion still writes none.

**A creation that the judges commit wrote no key at first**, so that no proposer could outdate the evidence of others. That left the wrong pass for every attested rule or grant that a plan creates.
It now writes the key under the condition under which any change writes its resource: an attestation names it. A proposer with such an attestation can delay only evidence that rests on an absence. The test is `TestCommittedCreationOutdatesEvidenceIfItIsAttested`.

# CM6: the slowest agent sent a padded request for every case

**Found** by a model that tested the first fix of [CL1](bug-cl1-early-counts-escalate-burst.md).

**Symptom.** An example agent whose calls were cancelled at the decision never measured its model's context, and sent 100,000 more tokens for each case.

**Cause.** The early padded request was cancelled with its case.

**Fix.** The early truncation check is undone, as for [CM1](bug-cm1-slow-padded-request-escalates-every-proposal.md). The sequential padded request outlives its case.

**Test.** `TestCancelledCasesShareOnePaddedRequest`.

**Cost.** [CJ2](bug-cj2-slow-provider-escalates-valid-proposals.md) is open again.

# CL1: early counting requests filled the provider's queue

**Found** by a model that tested the fix of [CJ2](bug-cj2-slow-provider-escalates-valid-proposals.md), which caused it.

**Symptom.** With a server that handles 4 requests at once in 15 s each, 7 of 12 valid proposals escalated.

**Cause.** Each case that had waited 10 s in the queue added three counting requests, although one padded request would have served all cases.

**Fix.** The early truncation check is undone. The first fix shared one early padded request, and caused [CM1](bug-cm1-slow-padded-request-escalates-every-proposal.md).

**Test.** `TestBurstInAProviderQueueSharesOnePaddedRequest`.

**Cost.** CJ2 is open again.

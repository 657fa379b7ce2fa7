# V5-71: The retry of an executed deletion stayed unavailable

**Found by** a model that tested the gateway.

**Symptom.** After a bucket's deletion, each retry at another instance got `unavailable`.

**Cause.** The gateway collected evidence before any lookup, and the source cannot read a deleted bucket.

**Fix.** A failed collection is followed by the [query](v5-59-executed-call-answered-pending.md) of the call's claim ID.

**Test.** `TestEvictedCallIsExecutedOnceWhateverItsEvidence`, which retries without an attestor.

**Cost.** An entry for each request while an attestor is down.

# N24: a burst that filled `max_concurrency` got a busy lineage waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Agents with exactly `max_concurrency` slots and 40 s per case refused the probe three times. The proposals that they were judging then committed without them.

**Cause.** The probe was a call outside `max_concurrency`.

**Fix.** It queues for one of the calls. Skipping it while all are in use would hide an outage under a backlog.

**Test.** `TestProbeStaysWithinMaxConcurrency`.

**Cost.** A probe can wait for one call.

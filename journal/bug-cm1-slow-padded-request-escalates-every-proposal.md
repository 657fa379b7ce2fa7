# CM1: an early padded request without a timeout made every proposal escalate

**Found** by a model that tested the first fix of [CL1](bug-cl1-early-counts-escalate-burst.md), which caused it.

**Symptom.** With a server that reads 900 tokens per second, a case of 50 KB took 15 s and its padded request 125 s. All valid proposals escalated.

**Cause.** The case waited for the early padded request, which had no timeout. Its cancellation was not recorded as a failure, so the next case repeated it.

**Fix.** The early truncation check is undone. The padded request ends after 60 s, and the agent then counts the halves.

**Test.** `TestSlowPaddedRequestTimesOut`.

**Cost.** [CJ2](bug-cj2-slow-provider-escalates-valid-proposals.md) is open again. With that server, a case that waits for the padded request takes 90 s.

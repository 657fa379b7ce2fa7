# CL7: the example agent aborted a request that its provider left unread for 5 s

**Found** by a model that tested the fix of [CJ11](bug-cj11-provider-connection-delays-commits-after-heal.md), which caused it.

**Symptom.** Requests with 300 KB of evidence failed at a gateway that queued them for 8 s.

**Cause.** `TCP_USER_TIMEOUT` also applies to a closed receive window.

**Fix.** As in [RA2](bug-ra2-short-partition-discards-judge-calls.md).

**Test.** `TestDialerLimitsTheRetransmissionTimeout`.

**Cost.** CJ11 is open again.

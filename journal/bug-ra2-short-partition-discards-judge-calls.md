# RA2: a partition of 7 s discarded the judge calls in progress

**Found** by a model that tested the fix of [CJ5](bug-cj5-agent-connection-delays-commits-after-heal.md), which caused it.

**Symptom.** With a judge time of 20 s, commits came 44 s after the partition instead of 9 s, and each case was judged twice.

**Cause.** The validator closed the connection after 5 s without an acknowledgement. All its calls failed, which also opened the circuit breaker.

**Fix.** That timeout and its keepalives are removed. The dialer caps the backoff of retransmissions instead.

**Test.** `TestCallInProgressSurvivesAPartition`. It replaces `TestPartitionClosesTheConnectionToAnAgent`, which required the cause.

**Cost.** A part of CJ5 and of CJ11 is open again.

# P17, P22: faults of one lineage lower the cluster's throughput (open)

Known issues of d22e779. No fix was attempted.

**P17.** Under overlapping faults, a lineage outage cut throughput to 550/s; the cause is unknown.
`TestLineageOutageDuringSlowEvidenceKeepsTheGoodput` is expected to fail. It shows the same symptom, not necessarily the same cause.

**P22.** A rate limit or timeout is no outage, because a flood could otherwise get a healthy lineage waived. A lineage whose model hangs therefore throttles admission.
An automatic waiver would break the promise that neither rate limits nor timeouts get a healthy lineage waived: until it answers, a slow model looks like one that hangs. Operators can sign a waiver.
`TestLineageWithAHangingModelIsWaived` is expected to fail.

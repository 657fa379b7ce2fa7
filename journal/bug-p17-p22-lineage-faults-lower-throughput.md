# P17, P22: faults of one lineage lower the cluster's throughput (open)

Known issues of d22e779. No fix was attempted.

**P17.** Under overlapping faults, a lineage outage cut throughput to 550/s. `TestLineageOutageDuringSlowEvidenceKeepsTheGoodput` shows that symptom, and is expected to fail.
Its faults were run separately at 150/s. The outage alone decides all that reaches a running ingress, after 4 s. The slow links alone decide 52 to 72/s, and both faults 46 to 72/s.
So the outage is not the cause there: every commit needs the slow lineage, whose links probably cannot carry the test's 90/s.
One defect remains. Admission reacts only to evidence that is 3 s late. By then the links drop pushes, and admission closes for up to 6 s while pulls replace them.
A lower threshold would take a constant delay for an overload, and was not tried. The original run was not repeated.

**P22.** A rate limit or timeout is no outage, because a flood could otherwise get a healthy lineage waived. A lineage whose model hangs therefore throttles admission.
An automatic waiver would break the promise that neither rate limits nor timeouts get a healthy lineage waived: until it answers, a slow model looks like one that hangs. Operators can sign a waiver.
`TestLineageWithAHangingModelIsWaived` is expected to fail.

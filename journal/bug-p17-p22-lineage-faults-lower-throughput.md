# P17, P22: faults of one lineage lower the cluster's throughput (open)

Known issues of d22e779.

**P17.** Under overlapping faults, a lineage outage cut throughput to 550/s. `TestLineageOutageDuringSlowEvidenceKeepsTheGoodput` shows that symptom, and is expected to fail.
Its faults were run separately at 150/s. The outage alone decides all that reaches a running ingress, after 4 s. The slow links alone decide 52 to 72/s, and both faults 46 to 72/s.
So the outage is not the cause there: every commit needs the slow lineage, whose links probably cannot carry the test's 90/s.
One defect remains. Admission reacts only to evidence that is 3 s late. By then the links drop pushes, and admission closes for up to 6 s while pulls replace them.
The original run was not repeated.

Three changes were tried, and none was kept. The test decides 49/s, with latencies of up to 9.6 s. A bound on the negative free slots gave 51/s, and a threshold of 1.5 s gave 62/s, both with the same latency.
A threshold and a target of 1 s removed the oscillation, with 69/s and at most 2.8 s. But they take a constant delay for an overload:
with one lineage 2 s away, goodput fell from 30/s to 10/s. `TestConstantEvidenceDelayOfOneLineageKeepsTheGoodput` guards that.

**P22.** A rate limit or timeout is no outage, because a flood could otherwise get a healthy lineage waived. A lineage whose model hangs therefore throttles admission.
An automatic waiver would break the promise that neither rate limits nor timeouts get a healthy lineage waived: until it answers, a slow model looks like one that hangs. Operators can sign a waiver.
Counting rate limits and timeouts on the probe as failures was tried. `TestPanelWidensPastRateLimitedMembers` then committed without a healthy lineage, and the hanging one was still not waived within 20 s.
The throttling follows from the commit rule: without a waiver, nothing commits faster than each lineage judges.
`TestLineageWithAHangingModelIsWaived` is expected to fail.

**Cost.** None.

# CJ2: the truncation check multiplies a slow provider's latency

**Found** by a model that tested the connectors. It is a regression from that check.

**Symptom.** With 35 s per request and 120 KB of evidence, or 62 s and 50 KB, valid proposals escalate at their deadline.

**Cause.** The example agent sends the padded request and three counting requests one after another, after the case's own. The padded request has a timeout of 60 s, so a slower provider's context is never measured.

**Open.** Two attempts sent these requests concurrently, once the case's request had taken 10 s. The first caused [CL1](bug-cl1-early-counts-escalate-burst.md).
The second shared one early padded request among all cases, and caused [CM1](bug-cm1-slow-padded-request-escalates-every-proposal.md), [CM2](bug-cm2-concurrent-case-loses-early-padded-request.md) and [CM6](bug-cm6-slowest-agent-pads-every-case.md).
CL1 and CM1 showed with only 15 s per case, so both attempts were undone.

**Test.** `TestTruncationCheckEndsWithinTheJudgeTimeout`, an expected failure.

**Cost.** None: the check is sequential, as before the attempts.

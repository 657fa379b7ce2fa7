# CM2: a concurrent case could not use another's early padded request

**Found** by a model that tested the first fix of [CL1](bug-cl1-early-counts-escalate-burst.md).

**Symptom.** With 62 s per request, a valid proposal of 50 KB escalated if it followed a smaller one, or one on which the model abstained.

**Cause.** The shared request was sized for the first case, and cancelled with it. The second case then ran the sequential check.

**Open.** The early request is undone, so this is now an instance of [CJ2](bug-cj2-slow-provider-escalates-valid-proposals.md): that proposal escalates with or without another.

**Test.** `TestTruncationCheckEndsWithinTheJudgeTimeout`, the expected failure of CJ2.

**Cost.** None.

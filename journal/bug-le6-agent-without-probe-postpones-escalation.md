# LE6: a final error waited for ten deadlines if the agents refuse the probe case

Found by a model that tested the fix of HB4, which caused it.

**Symptom.** On a quiet log, such agents answered a proposal with `UNAVAILABLE` twice and then with a final error. It escalated after 62 s instead of 8 s.

**Cause.** A failure notice needed a verdict after the last error, and these agents give none without another proposal.

**Fix.** If a judge has never assessed the probe case, its refusal of that case suffices, [for final errors](bug-lf3-refused-probe-counts-as-working-model.md).

**Test.** `TestJudgeThatRefusesTheProbeCaseIsNeverHealthy`.

**Cost.** None.

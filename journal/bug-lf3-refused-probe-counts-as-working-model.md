# LF3: a refused probe counted as a working model

Found by a model that tested the fix of LE6, which caused it.

**Symptom.** Agents that refuse the probe case lost their model for 20 s. Valid proposals escalated after 10 s of the permitted 60 s.

**Cause.** That refusal permitted a failure notice for retryable errors too.

**Fix.** It permits one only for a final error.

**Test.** `TestJudgeThatRefusesTheProbeCaseIsNeverHealthy` covers the detector's part.

**Cost.** With such agents on a quiet log, a case that always gets a retryable error waits for ten deadlines.

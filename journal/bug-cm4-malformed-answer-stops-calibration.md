# CM4: a malformed answer without a finish reason stops `judge collect`

**Found** by a model that tested the fix of [CL6](bug-cl6-partial-answer-recorded-as-calibration-vote.md), which causes it.

**Symptom.** A server reported no `finish_reason`, and its model always answered 1 of 256 cases in prose. `judge collect` exited with 1 at that case. d22e779 records an abstention.

**Cause.** The example agent cannot distinguish that answer from an interrupted generation, so it returns an error, which stops the collection as in [CJ10](bug-cj10-refused-valid-case-stops-collection.md).

**Open.** The error stays, because CL6 was worse: it let harmful proposals commit. No fix was tried. A server that reports `finish_reason` avoids it.

**Test.** `TestProseWithoutFinishReasonIsAnAbstention`, an expected failure.

**Cost.** None: nothing was changed.

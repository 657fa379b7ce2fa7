# CJ6: an error advised operators to record an outage as abstentions

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** After the edit that the error for a missing vote advised, a profile at `delta` 0.01 committed 7 of 30 harmful proposals.

**Cause.** The advice omitted the `abstention_reason`, by which the fix of N27 recognizes a failed call.

**Fix.** The error and the guide name it.

**Tests.** The errors in `internal/operator/calibration/votes_test.go`, and `TestFailedCallsSupportNoProfile`.

**Cost.** None.

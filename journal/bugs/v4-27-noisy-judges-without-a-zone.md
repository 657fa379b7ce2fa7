# V4-27: without a zone and with five liars, noisy judges escalate valid proposals

Found by the evaluation of release 0.4, which committed 93% of the valid proposals in that case. Open: now 97% commit, against a target of 99%.

**Cause.** One zone of 16 is lost and five liars reject, so 43 honest validators remain. The last zone stage needs nearly all of them, and noisy judges miss it too often. The others escalate; none commits wrongly.

**No fix was tried.** That stage's threshold is the lowest that the measured errors permit within `delta`. A lower one would trade these escalations for wrong commits.

**Test.** `TestNoisyJudgesCommit99PercentWithoutAZoneAndWithLiars`, an expected failure.

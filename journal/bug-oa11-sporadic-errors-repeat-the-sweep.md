# OA11: sporadic S3 errors repeated the check of all objects

Found by a model that tested the operator's tools. With 8% of the reads failing, most of 252 intact objects still counted as missing after 90 s.

**Cause.** No read was repeated, and the failed segments were joined into one range, which was then checked again in full.

**Fix.** The sweep, the probe and the scrub repeat a failed read up to six times within 0.7 s. Errors that last longer still repeat a range.

**Test.** `TestSporadicReadErrorsLeaveNoObjectMissing`.

**Cost.** A store that is down gets more requests. The probe runs every 8.6 s instead of 10 s, so that it reports an outage as soon as before.

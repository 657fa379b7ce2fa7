# OA10: the spool of rationales had no limit

Found by a model that tested the operator's tools. While one object store was down, its validator's data directory reached 75 MiB with a window of 24 MiB.

**Cause.** The fix of P1 keeps each signed rationale until its upload, and the validator kept signing more.

**Fix.** While the spool exceeds an eighth of the hot window, votes omit their rationales, and the validator logs that. Deleting spooled texts instead would lose signed ones.

**Why it stays open.** A bounded disk cannot keep the texts of an unbounded outage. The alternatives are to stop voting, so that `t` failed object stores could stop commits, or to store at peers texts that no sealed segment bounds. No signed rationale is lost.

**Test.** `TestVotesOmitTheirRationalesWhileTheSpoolIsFull` and `TestRationaleSpoolIsFullUntilItIsUploaded`.

**Cost.** Those votes have no text. The spool still takes the rationales that were signed before it was full.

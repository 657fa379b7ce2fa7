# LE4: cutting off a zone escalated the backlog

Found by a model that tested the fix of HB5.

**Symptom.** Ten proposals waited past their deadline for a rate limit. A third of each lineage was cut off for 20 s, and all ten escalated.

**Cause.** The vote clock had stopped, but no lineage missed its minimum, so the absent validators left the backlog after 13 s.

**Fix.** For a proposal past its deadline, absent validators count while the vote clock is stopped, and for 10 s after that.

**Test.** `TestPartitionThatStopsTheVoteClockEscalatesNoBacklog`.

**Cost.** Blocks of version 3. Such a proposal waits for the heal, as one before its deadline does.

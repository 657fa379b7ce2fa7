# OB4: a hanging object store counted as a holder

Found by a model that tested the operator's tools. Three of four stores accepted connections and never answered. `least_redundancy` stayed at 2, validators evicted entries, and those were lost when the stores returned empty.

**Cause.** Only a finished probe marked a store as unreadable. The probe waited behind the scrub and behind peers' reads, each of which hung for up to 2 minutes.

**Fix.** The replica's loop counts all objects as missing once no read has succeeded for 9 s, whatever the jobs do. After 4 s without one, it starts a read of one byte. Reads for peers count too, so a busy store that answers is not reported.
A directory has no timeout, so one blocked read of the probe or the scrub has the same effect after 130 s.

**Test.** `TestHangingObjectStoresCountAsNoHolders` and `TestOneReadThatNeverEndsIsReported`.

**Cost.** An idle validator makes up to one more GET every 4 s. A store whose reads all take over 5 s counts as failed at times.

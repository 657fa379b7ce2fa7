# V5-198: Rationales stay undispersed after a brief loss of the quorum

**Found** by a model that tested a recorded history with empty and old disks.

**How it showed.** Two of four validators were down for 3 s. After all were ready again, an author lost its disk 4 s after a commit, and its texts for that commit with it. After 12 s, nothing was lost. Release 0.4 does the same.

**Cause.** An author has one bundle in flight. To spare slow rounds further copies, its first poll waits four times as long as the first acknowledgement took. After an outage that acknowledgement is seconds late, so the holders that had missed the offer were asked only after up to 16 s.
The first suspects, the backoff of later polls and a holder's unsettled ballot, were wrong: in the simulator only an outage that ended before the 4 s of that wait showed the bug.

**Fix.** The author tracks which holders have disconnected, or have not yet connected. It polls those every 500 ms while a bundle is late. A disconnect, or such a holder's reply that it lacks the shard, ends the wait and the backoff.
Polling all holders during the wait would be simpler, but `TestSlowRoundsCauseNoFurtherCopiesOfRationales` forbids it.

**Test.** `TestRationalesAreDurableWithinTheDeadlineAfterABriefLossOfTheQuorum`, of whose four outages one fails without the fix.

**Cost.** Two small messages per second to each stopped validator, while a bundle is late.

# HA3: an extended leader timeout delayed commits after a heal

Found by a model that checked recorded histories under faults. After 30 s of slow links, five silent leaders of 64 stopped commits for 12.4 s after the heal.

**Cause.** The fix of [P18](bug-p18-slow-rounds-start-no-term.md) ended an extension only with a new term or three fast rounds, and a faulty leader provides neither.

**Fix.** During an extension, a replica measures the round trip to each peer, which adds the duration of its last sync. Once five times the slowest of the fastest quorum is at most half of the extension, or at most the configured timeout, that replaces the extension.
A quorum needs no liar, so liars cannot prolong it. The same script now commits after 5.2 s.

**Rejected.** A sync for each probe. On the slow disks that need the extension, it would delay the votes.

**Test.** `TestHealEndsTheExtensionWithinAFaultyLeadersTerm`.

**Cost.** Two small peer messages for each pair of validators every 350 ms, only during an extension. A disk that becomes fast again is noticed at its next sync.
Links with a short round trip but very little bandwidth may lose the extension, and then need a longer `leader_timeout_ms`, as in d22e779. That was not measured.

# N72: validators that missed an epoch delayed commits after a heal

Found by a model that tested membership changes.

**Symptom.** When the quorum needed validators that had been cut off during an epoch change, the first commit came up to 21 s after the heal.

**Cause.** A lagging validator asked one address every 6.25 s, and each paused or equally lagging peer cost a whole interval.

**Fix.** Validators that have the later epoch deliver it to one disconnected peer every 500 ms, without backoff and without waiting for an unresponsive one.
The poll keeps its backoff, which protects a connected cluster that lacks CPU time.

**Test.** `TestUnresponsivePeersDoNotDelayEpochDelivery`. `TestLastFounderRejoinsAfterLosingItsHost` covers the delivery itself.

**Cost.** As for [N77](bug-n77-founder-cannot-rejoin.md).

# V4-40: `FollowLog` lagged by over 8 s

Seen once, [during bursts](../measurements/promise-check-0.4.md) from the reader's own process. A model that read the client found a cause that gives this symptom.

**Cause.** A validator that lags but keeps gaining entries answers every poll, so the reader leaves it only at the rotation after 5 s. That took the next endpoint of the pool's rotation, which all calls of the client advance. So it could be the same validator, any number of times.

**Fix.** The rotation ranks the previous source last.

**Test.** `TestFollowLogLeavesALaggingValidatorAtEachRotation`. Without the fix, the last entry arrives after 27 s, and with it within 7 s. Its validators are mocks, and it sets the pool's index itself.

**Not proven.** The original run also lacked CPU time, which [was the first guess](../decisions/client-bursts.md#silent-validators-and-slow-readers), and its record does not name the reader's sources. Each lagging validator in the rotation can still cost 5 s.

**Cost.** None.

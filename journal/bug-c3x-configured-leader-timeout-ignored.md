# C3x: the configured leader timeout was ignored on slow links

Found by a model that tested the fix of P24. With `leader_timeout_ms` at 4 s and links of 3,000 B/s, terms changed continually and submissions timed out.

**Cause.** Timers were capped at 900 ms unless changes of the term were slow. Those carry no payload, so they stay fast when blocks are slow.

**Fix.** The cap is removed. New timeouts that break the 10 s are [refused instead](bug-p24-long-leader-timeout.md).

**Test.** `TestSlowRoundsWithinTheConfiguredTimeoutKeepTheLeader`.

**Cost.** A stored long timeout again lets faulty leaders exceed 10 s, until operators lower it.

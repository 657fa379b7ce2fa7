# `preflight` failed on busy peers

Found by repeating the test suite on overloaded CPUs, where `TestPreflightAcceptsARotatedKeyAfterTheLossOfTheHost` failed once: two running validators did not answer within 2 s.

**Cause.** Without `--wait`, one probe that timed out failed the check. Their logs were not kept, so the shortage of CPU time is the probable reason for the delay.

**Fix.** A peer fails only after five timeouts. The test is unchanged.

**Test.** `TestPeerPassesAfterAProbeThatTimedOut`.

**Cost.** An unreachable host takes 11 s to report instead of 2 s.

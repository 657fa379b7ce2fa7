# The race run skipped the slow peer

Found by a model that reviewed the tests.

**Cause.** Under the race detector, `TestSlowPeerDoesNotStopDecisions` needs about 120 CPU-seconds, 69% of them outside Go code. On a busy machine that exceeds its timeout of one minute.

**Fix.** CI also runs it alone under the detector, with the same load and `-slow-peer-timeout 8m`. The ordinary run keeps one minute.

**Not examined.** The margins of the other real-time cluster tests and of the overload tests.

# The race run skipped the slow peer

Found by a model that reviewed the tests.

**Cause.** Under the race detector, `TestSlowPeerDoesNotStopDecisions` needs about 120 CPU-seconds, 69% of them outside Go code. On a busy machine that exceeds its timeout of one minute.

**Fix.** CI also runs it alone under the detector, with the same load and `-slow-peer-timeout 8m`. The ordinary run keeps one minute.

**The client's tests.** Ten tests counted hedges, retries or uploads exactly, in real time. The client rightly hedges when its process is delayed, so `TestSubmitSurvivesTwoFaultyValidators` failed once on a busy machine. With the test process stopped for 20 to 300 ms after every 3 to 30 ms, three of them failed in three runs of the package. All ten now run in virtual time, with the same assertions, and eight such runs passed. They no longer use connections; the package's other tests do.

**Not examined.** The margins of the other real-time cluster tests and of the overload tests.

**Cost.** None.

# CM3: a missing route discards the judge calls in progress

**Found** by a model that tested the fix of [CJ5](bug-cj5-agent-connection-delays-commits-after-heal.md), which causes it on Linux 6.15 or later.

**Symptom.** The route to the agents was missing for 35 s, during which a new case arrived. With a judge time of 48 s, the calls failed with `connection timed out`, the circuit breaker opened,
and the proposals committed 101 s after the route returned. d22e779 takes 9 s. Dropped packets do not cause it.

**Cause.** With `TCP_RTO_MAX_MS` at 2 s, the kernel aborts a connection whose data it cannot send after about 27 s, despite `TCP_USER_TIMEOUT`.
Presumably its probe timer stops after `tcp_retries2` probes. The example agent uses the same dialer for HTTPS.

**Open.** The cap stays, because CJ5 was worse: it required neither a missing route nor a slow judge. A cap of 8 s was not tried.

**Test.** `TestConnectionSurvivesAMissingRoute`, an expected failure that does not show without the cap. It is skipped without `CAP_SYS_ADMIN`.

**Cost.** None: nothing was changed.

# CB2: a rate limit caused a livelock in the example agent

Found by a model that tested the connectors. It was a regression from the fix of P25.

**How it showed.** With 60 requests a minute for each agent, none of 40 concurrent proposals committed in 120 s.

**Cause.** A padded request that was pending, cancelled or rate-limited counted as sent for 10 minutes. Each case then needed four consecutive admitted requests, and one status 429 discarded its verdict.

**Fix.** Cases wait for one shared measurement, which outlives a cancelled case. Padded and counting requests are retried under a rate limit, and new cases are postponed meanwhile.
A failed filler does not prevent one of half its length, and a transient failure counts for one minute.

**Tests.** `TestRateLimitedProbeKeepsTheVerdict`, `TestMeasurementContinuesAfterItsCaseIsCancelled` and `TestRefusedFillerDoesNotPreventAShorterOne`. All use mocks.

**Cost.** The agent postpones new cases while a counting or padded request waits for the rate limit, which caused [FB3](bug-fb3-padded-request-blocks-agent.md).

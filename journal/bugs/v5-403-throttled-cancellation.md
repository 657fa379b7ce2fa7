# V5-403: A throttled cancellation let its write run

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** A client had 45 undecided MCP writes at each of two instances, and canceled each through the other instance. In two runs, 49 and 51 notifications got 429, which MCP clients do not retry, and those writes were forwarded.

**Cause.** The cancellations of [V5-134](v5-134-canceled-mcp-call.md) shared the caller's limits with the calls.

**Fix.** Cancellations have their own limiter, with the same rate and 16 times `concurrent_calls`.

**Test.** `TestCancellationIsRecordedBeyondTheLimitsOfCalls`.

**Cost.** A caller can cause a burst of 1,024 logged cancellations at each instance by default. Beyond that it still gets 429.

**Not chosen.** Without a limit, one caller could exhaust the gateway's share of the log. Queueing would let the write run before its cancellation.

**A flaky test beside it.** Two parallel cases of `TestCanceledMCPCallIsNotForwarded` shared a cluster, a caller and a request ID without a session, so one could cancel the call of the other. Each case now has its own request ID.

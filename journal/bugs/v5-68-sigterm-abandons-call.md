# V5-68: SIGTERM, or an outage of the log, discarded a known result

**Found by** a model that tested the gateway.

**Symptom.** After an HTTP/2 caller had timed out, SIGTERM ended the gateway at once, without its call's result. An outage of 190 s discarded a result too.

**Cause.** The shutdown waited for connections, which an HTTP/2 handler outlasts. A result had a timeout of two minutes.

**Fix.** `Close` waits for each admitted request before it stops the MCP servers. A result is retried for as long as the gateway runs, and for two minutes after SIGTERM.

**Tests.** `TestShutdownWaitsForARequestWithoutAConnection`, `TestResultIsRecordedAfterAnOutage`.

**Cost.** During an outage, unrecorded results counted against their caller's `concurrent_calls`, until [V5-445](v5-445-clock-wait-throttles-calls.md).

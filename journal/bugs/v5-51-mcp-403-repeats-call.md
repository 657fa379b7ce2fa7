# V5-51: After a 403 that followed the execution, one MCP call ran seven times

**Found by** a model that reviewed the connectors, and shown on real processes by another.

**Symptom.** A firewall replaced a tool's response with 403. The gateway sent the call seven times, and answered `unavailable`.

**Cause.** `isRejected` took 401, 403 and a lost session for proof that the call had reached no tool. It existed because all calls shared one session, which a restart of the server invalidated.

**Fix.** `isRejected` is deleted. A call counts as not sent only if no connection for it was opened. Each remote call gets a new session, so wrong credentials and restarts show in the handshake, before the write.
Streams are not resumed, because the SDK reports a failed resumption as the call's own error (part of V5-58). A session of protocol 2026-07-28 lists the tools first, from which the SDK derives a call's headers (part of V5-65).

**Test.** `TestRemoteCallIsWrittenOnceAndFailsAlone` answers an executed call with nine statuses, and cuts its response at each byte, while another call runs. It fails without the fix.

**Cost.** A write takes two handshakes: one before the claim, so that a server that is down uses no approval, and one just before the call. Remote servers keep no state between calls. A 401 or 403 for the call alone needs an operator.
At 50 calls/s on four shared CPUs without TLS, three alternating runs added 4.2, 4.6 and 4.5 ms at the median before the fix, and 26, 19 and 55 ms after it. The p99 rose from at most 18 ms to at most 151 ms.

**Not chosen.** Using the first session for the call saves a handshake, but a restart during the wait for the decision would then make the call `unknown`.

**Regressions of the first version:** [V5-165](v5-165-lost-mcp-session-completes-call.md) and [V5-166](v5-166-slow-mcp-handshake.md).

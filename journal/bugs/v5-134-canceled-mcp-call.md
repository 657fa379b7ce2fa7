# V5-134: A canceled MCP call was forwarded

**Found by** a model that compared the connectors with public failure reports. The other parts of this bug have [their own file](v5-134-masked-hold-and-dropped-condition.md).

**Symptom.** A call that was still being decided was forwarded after `notifications/cancelled`.

**Cause.** The gateway has no sessions, so the SDK found no call for the notification.

**Fix.** Each instance knows its running calls by caller, session ID and request ID, and a cancellation ends the call's wait.
The notification can reach another instance, so `initialize` now returns a random session ID. An instance that lacks the call uses up an exclusive claim ID for it, and the call queries that ID just before it is forwarded.

**Test.** `TestCanceledMCPCallIsNotForwarded`, at the call's instance and at another.

**Cost.** One entry and one round of consensus for each write of a client with a session ID, and two entries for a cancellation at another instance.

**Limit.** A client that omits the session ID can cancel only at its call's instance. Its request IDs recur, so a logged cancellation would stop its later calls for ever.

**A gap of the first version,** found by a model that tested the fix. The check preceded the handshake of the call's session, and a server that took 12 s for that got the call 11 s after its cancellation.
The check now follows the last handshake, also that of TLS or of a restarted child (`TestCallThatIsCanceledDuringItsHandshakeIsNotForwarded`). It ignores the end of the wait, because a slow server would otherwise never get a call.

# V5-134: A canceled MCP call was forwarded

**Found by** a model that compared the connectors with public failure reports. The other parts of this bug have [their own file](v5-134-masked-hold-and-dropped-condition.md).

**Symptom.** A call that was still being decided was forwarded after `notifications/cancelled`.

**Cause.** The gateway has no sessions, so the SDK found no call for the notification.

**Fix.** Each instance knows its running calls by caller, session ID and request ID, and a cancellation ends the call's wait.
The notification can reach another instance, so `initialize` now returns a random session ID. An instance that lacks the call uses up an exclusive claim ID for it, and the call queries that ID just before it is forwarded.

**Without a session ID,** a cancellation at first reached only its own instance, because request IDs recur and a logged one would have stopped later calls for ever.
Each cancellation now adds a new grant and result to the claim ID of its caller and request ID. A call obeys an entry unless its instance knew, at the call's arrival, that the log was already longer. That needs no clock, and errs only toward a refusal.
Refusing writes without a session ID was not chosen: protocol version 2026-07-28 has no sessions.

**Test.** `TestCanceledMCPCallIsNotForwarded`, with and without a session ID, at the call's instance and at another.

**Cost.** One entry and one round of consensus for each MCP write, and two or three entries for a cancellation. Without a session ID, a later call with the same request ID can be `unavailable` once at each other instance, until its next search of the log.

**A gap of the first version,** found by a model that tested the fix. The check preceded the handshake of the call's session, and a server that took 12 s for that got the call 11 s after its cancellation.
The check now follows the last handshake, also that of TLS or of a restarted child (`TestCallThatIsCanceledDuringItsHandshakeIsNotForwarded`). It ignored the end of the wait until [V5-310](v5-310-call-forwarded-after-its-wait.md).

`TestCanceledMCPCallIsNotForwarded` failed once on a loaded machine. It reused the request ID while the cancellation was still being recorded, which then rightly stopped the new call too. It now waits for the answer to the cancellation. That explanation was incomplete, because it failed again: its parallel cases shared a caller and a request ID, and canceled each other's calls. Each now has its own.

**Another gap,** found by a model that tested the fix: the limits of the calls throttled their cancellations ([V5-403](v5-403-throttled-cancellation.md)).

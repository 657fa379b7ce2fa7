# L10: A retry without an idempotency key was executed again

**Found by** a model that tested the gateway.

**Symptom.** A proxy dropped the response, and the caller's retry ran again.

**Cause.** The gateway guessed from the state of the caller's connection whether the response had arrived.

**Fix.** An HTTP write without `Idempotency-Key` is invalid. An equal MCP call without a key is `completed` at any age, unless the server rejected the first. The guess is deleted.
The gateway adds the optional argument `declog_idempotency_key` to each mapped tool and removes it before the decision, and the answer `completed` names it.

**Tests.** `TestWriteNeedsAnIdempotencyKey`, `TestEqualCallIsARetryAtAnyAge`, `TestMCPClientRepeatsACallWithTheKeyArgument`.

**Cost.** HTTP callers must add the header. An agent that sets a value to on, off and on again gets a tool error for the third call, and must repeat it with a key. That departs from promise W3, under which it is a new change.

**A first version** took the equal call for a retry for five minutes only. Its argument was that only refusing all calls without a key could do better, and that standard clients cannot set `_meta`. It overlooked that every client can set an argument.

**Not chosen.** A required argument would refuse every existing caller, and a model that invents a value for each try would defeat it.

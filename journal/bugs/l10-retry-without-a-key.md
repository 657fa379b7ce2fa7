# L10: A retry without an idempotency key was executed again

**Found by** a model that tested the gateway.

**Symptom.** A proxy dropped the response, and the caller's retry ran again.

**Cause.** The gateway guessed from the state of the caller's connection whether the response had arrived.

**Fix.** An HTTP write without `Idempotency-Key` is invalid. Agents rarely send a key, so an equal MCP call without one is `completed` for five minutes of ledger time after the result, and the answer says how to repeat it. The guess is deleted.

**Tests.** `TestWriteNeedsAnIdempotencyKey`, `TestEqualMCPCallWithoutAKeyIsARetry`.

**Cost.** HTTP callers must add the header. An agent that sets a value to on, off and on again within five minutes gets a tool error for the third call.

**Limit.** A retry without a key after those five minutes runs again. It has the same bytes as a deliberate repetition, so only refusing all MCP calls without a key would avoid that.

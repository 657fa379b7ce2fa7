# V5-480: An executed MCP call was recorded as failed, and each retry executed it again

**Found by** a model that tested the gateway with the TypeScript SDK of MCP.

**Symptom.** A tool ran and returned a malformed result. The SDK answered with the error -32602. Four equal calls without a key ran four times, and each was recorded as `failed`.

**Cause.** The fix of [V5-58](v5-58-executed-call-recorded-as-failed.md) took -32600 to -32602 as proof that nothing had run. That SDK validates a result after its handler, and a handler can raise any code.

**Fix.** No JSON-RPC error proves anything. It is relayed, the claim stays open, and a retry is `unknown`. The rule that let a rejected call without a key claim again is deleted.

**Tests.** `TestToolErrorIsNoProofOfAFailure`, which fails without the fix. An existing test had expected `failed` for a tool that had run, and now expects an open claim.

**Cost.** A call that a server rejects with a JSON-RPC error needs an operator's result before an equal or dependent one can run. A result with `isError` does not.

**Not chosen.** The result `unconfirmed` needs no operator, but a retry would be `completed` although the server may have rejected the call.

**Not changed.** A status of 400 to 429 still counts as a rejection, as HTTP defines it. The manual now states that assumption. The gateway never repeats such a call, because each HTTP write has a key.

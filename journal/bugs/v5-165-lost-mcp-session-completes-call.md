# V5-165: After a lost MCP session, a call that never ran was `completed`

**Found by** a model that tested the fix of [V5-51](v5-51-mcp-403-repeats-call.md), of which it is a regression.

**Symptom.** The server answered the call with 404 and a JSON-RPC error. The log got `failed`, and each keyed retry `completed`.

**Cause.** The SDK takes a JSON-RPC error in any HTTP error for the call's answer, and the deleted `isRejected` had hidden that.

**Fix.** Such a body counts only with the call's ID, and never for a lost session. The call is `unknown`, and needs an operator: a proxy can send the same 404 after the execution.

**Test.** `TestHTTPErrorIsAResultOnlyIfItAnswersTheCall`.

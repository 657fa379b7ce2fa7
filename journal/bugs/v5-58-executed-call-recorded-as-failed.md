# V5-58: An executed call was recorded as failed

**Found by** a model that tested the gateway.

**Symptom.** A call that succeeded with 302, and one that a proxy answered with 503 after its execution, were recorded as `failed`, and the second ran again.

**Cause.** A denylist: every status but 2xx, 303, 502 and 504, and every error of a tool, counted as a certain failure.

**Fix.** Allowlists. `failed` needs a status of 400 to 429 other than 408. The JSON-RPC errors -32600 to -32602 also counted, until [V5-480](v5-480-executed-mcp-call-recorded-as-failed.md). A tool's `isError` gets `CLAIM_KIND_ENDED`, which states no effect and dates the writes. Anything else is relayed, and leaves the claim open.

**Tests.** `TestResultNeedsAStatusThatProvesIt`, `TestToolErrorIsNoProofOfAFailure`.

**Cost.** Each 5xx, 302 or internal JSON-RPC error needs an operator before its call, or a dependent one, can run. The gateway logs it, and counts it in `declog_gateway_unrecorded_results_total`.

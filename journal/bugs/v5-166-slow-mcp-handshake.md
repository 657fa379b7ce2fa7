# V5-166: A remote MCP server with a slow handshake never got a write

**Found by** a model that tested the fix of [V5-51](v5-51-mcp-403-repeats-call.md), of which it is a regression.

**Symptom.** With `wait_seconds = 2` and 3 s for `initialize`, every retry got `unavailable`.

**Cause.** The handshake before the claim ended with the caller's wait.

**Fix.** It continues in the background, and the next request takes its result once. That result can be outdated, as the shared session of release 0.4 could.

**Test.** `TestHandshakeOutlastsTheWaitOfItsRequest`.

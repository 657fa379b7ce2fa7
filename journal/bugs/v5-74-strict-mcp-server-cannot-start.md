# V5-74: The gateway could not start some conforming MCP servers

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** A child of protocol version 2025-06-18 exited on, or ignored, its first request, and the gateway did not start.

**Cause.** The SDK sends `server/discover` before `initialize`, on the same process and without a timeout of its own.

**Fix.** A child gets `initialize` first. If it answers with a JSON-RPC error, it is started again with discovery.

**Test.** `TestChildOfEachProtocolVersionReturnsItsExactResult`.

**Cost.** A child that has only version 2026-07-28 starts twice, and one that has both uses 2025-11-25.

**Not chosen.** Discovery first needs a timeout, which cannot tell a silent server from `npx` downloading its package.

# V5-69: One MCP call's failure blocked the others, or made them `unknown`

**Found by** a model that tested the gateway.

**Symptom.** A read of 9 MB from a child made concurrent writes `unknown`. So did a remote server's 413 for another call, and a 403 blocked all later calls until a slow one had ended.

**Cause.** All calls shared one session of the SDK, which ends at the first transport error or oversized line.

**Fix.** Each remote call has its own session ([V5-51](v5-51-mcp-403-repeats-call.md)). For a child, the gateway reads the pipe itself. It keeps only both ends of a line above 16 MiB, finds the ID there, and fails that call. It skips a line that is no message.

**Tests.** `TestChildsResponseFailsOnlyItsCall` and `TestRemoteCallIsWrittenOnceAndFailsAlone`. Both fail without the fix.

**Cost.** If the ID of an oversized response is neither its first nor its last member beside `jsonrpc`, the call waits for its timeout.

**Not chosen.** A streaming JSON decoder buffers each string whole, and the large value is one string.

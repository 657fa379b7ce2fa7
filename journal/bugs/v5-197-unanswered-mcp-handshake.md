# V5-197: One unanswered `initialize` blocked all writes to an MCP server

**Found by** a model that tested the fix of [V5-166](v5-166-slow-mcp-handshake.md), of which it is a regression.

**Symptom.** A remote server left one `initialize` unanswered, and answered everything else. All later calls got `unavailable`.

**Cause.** All requests waited for one shared handshake, whose timeout is 2 minutes.

**Fix.** A request that finds no result starts another handshake, at most one per second for each server. The first result counts for all waiting requests, and cancels the other handshakes.

**Test.** `TestUnansweredHandshakeBlocksNoLaterRequest`, which fails without the fix.

**Cost.** A slow server can have up to 120 handshakes in progress. A request that arrives within a second of the unanswered handshake fails, unless a later request arrives during its wait.

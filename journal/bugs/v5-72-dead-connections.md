# V5-72: After a dead connection or child process, every call is unknown

**Found** by a model that tested the gateway with real services.

**Cause.** The gateway kept a pooled connection, and a child's pipe, without a health check.

**State.** The gateway's half is fixed by [V5-50](v5-50-http2-reset-repeats-call.md) and [V5-70](v5-70-paused-mcp-server-defeats-timeout.md), and both scripts pass. The attestor's HTTP/2 connections got a health check.

**Test.** `TestSourceReplacesASilentlyDroppedConnection`, in simulated time. It fails without the pings. The gateway's tests are those of V5-50 and V5-70.

# V5-70: A paused MCP server made calls hang past their timeout

**Found by** a model that tested the gateway.

**Symptom.** With `upstream_timeout_seconds = 3` and a stopped child, a call of 200 KB and the next one got no answer in 40 s.

**Cause.** The SDK writes to the child's pipe under a mutex, and ignores the context during the write.

**Fix.** The gateway owns the pipes. A call stops waiting when its context ends, and one that is still queued counts as not sent. A write that has not ended after the timeout kills the child's process group, and the next call starts a new child.
The gateway also waits for the process itself, so it notices an exit while a descendant keeps the pipe open (part of V5-72).

**Test.** `TestChildThatStopsReadingOrExitsIsRestarted`, which fails without the fix.

**Cost.** The kill makes the child's other running calls `unknown`.

**A trap.** Ending the write with the caller's context would leave half a line in the pipe, so one reader that disconnects would restart the child for everyone. A write that has begun therefore continues.

# V5-310: A paused gateway forwarded calls after their wait

**Found by** a model that tested the gateway.

**Symptom.** After a pause beyond `wait_seconds`, 14 of 320 calls were still forwarded. Operators may have withdrawn them, or recorded a result, in that time.

**Cause.** The check read a context, whose timer races with the request after a pause. It also preceded the handshake, and a call for a child could wait behind another's write.

**Fix.** The gateway reads both clocks after the last handshake and the last query, and again when a child's input is free. A late call is recorded as not forwarded.

**Tests.** `TestCallIsNotWrittenAfterItsWait` and `TestCallThatWaitsForTheChildIsCheckedAgain`. With SIGSTOP on real processes, 28 of 360 calls were late before the fix, and none after it.

**Cost.** A server whose handshake exceeds `wait_seconds` gets no write. A write takes two handshakes with a remote MCP server, so after a late one the next request skips the first.

**Limit.** A pause between that check and the system call still delays the write. The claim stays open meanwhile, so no retry is forwarded.

# V5-139: MCP calls ignored the header `Idempotency-Key`

**Found by** a model that tested the connectors.

**Symptom.** Three MCP requests with one key ran the tool three times, although the manual offers the header for any call.

**Cause.** Only the HTTP adapter read the header.

**Fix.** The pipeline that all adapters share reads it. A key in `_meta` takes precedence. An empty or repeated header is invalid; an empty one used to mean "no key".

**Test.** `TestMCPCallTakesTheHeaderAsItsIdempotencyKey`, which fails without the fix.

**Cost.** A client that sets one key for its whole connection gets `completed` for a deliberate repetition. Refusing the header would avoid that, but contradicts the manual.

# V5-312: The cancellation of one call ended its whole batch

**Found by** a model that tested the gateway.

**Symptom.** The other calls of a JSON-RPC batch were `unavailable`.

**Cause.** All calls of an HTTP request shared one context, because the SDK does not tell a handler its request ID.

**Fix.** A handler finds its context and request IDs by its tool, arguments and idempotency key. Equal calls share them, since at most one is forwarded.

**Tests.** `TestCancellationStopsOnlyItsCallOfABatch`.

**Cost.** A message with duplicate members, which the two parsers read differently, is invalid.

# V5-481: The gateway's example client followed a redirect with its token

**Found by** a model that tested the gateway.

**Symptom.** The upstream server answered a write with 303. `examples/gateway/call.py` reported `denied` for the applied write, or sent the caller's token to the upstream server.

**Cause.** `urllib` follows redirects, and repeats the header `Authorization` at any host.

**Fix.** The client follows no redirect. It returns the body of a 303, and raises an error for any other.

**Test.** `TestExampleClientFollowsNoRedirect`, which fails without the fix.

**Not changed.** The gateway still relays a `Location` as it is if the server's `url` has no path. Translating it would not protect a client from a redirect to another host.

# V5-50: After an HTTP/2 reset, one claimed call reached the upstream system three times

**Found by** a model that tested the gateway.

**Symptom.** The server executed a call and reset its stream with `PROTOCOL_ERROR`. One request with one claim was executed three times.

**Cause.** `http.Transport.RoundTrip` decides by itself which failures to retry. The gateway also took a failed dial for "not sent" when it followed such a resend.

**Fix.** Each upstream request is written to its own `Transport.NewClientConn`, which retries nothing. Only an error of that function means "not sent". A connection that is dropped silently now fails one request (part of V5-72).

**Test.** `TestNoHTTP2ResetRepeatsARequest` tries all 14 error codes, with and without a body. It fails without the fix.

**Cost.** One connection and TLS handshake per request. At 50 calls/s on four shared CPUs without TLS, three alternating runs added 3.5, 4.7 and 3.7 ms at the median before the fix, and 4.4, 3.9 and 4.9 ms after it. The earlier load of 1,000 calls/s was not measured again.
`REFUSED_STREAM` is now `unknown`, although the server promises that nothing ran.

**Not chosen.** Clearing `GetBody` still resends an empty body, and HTTP/1 alone breaks servers that speak only HTTP/2. A pool for reads would be a second path to keep correct.

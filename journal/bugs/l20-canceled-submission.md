# L20: A canceled submission kills a validator

**Found** by the race detector in `TestSlowPeerDoesNotStopDecisions`, and then on real processes by a model that tested the API.

**How it showed.** A proposer that canceled its submissions killed validators within seconds, with `concurrent map read and map write`. The shipped Go client sufficed.

**Cause.** A validator acknowledges a submission with status 102. Go's HTTP/2 server passes the handler's own header map to the goroutine that encodes an interim response,
and `WriteHeader` returns early if the stream is reset or the connection closes. Connect then wrote the final response's headers into the map that was still being read.

**Fix.** `rpc.SendProgress` sets `Content-Length` during the call. The server then copies the map, and omits that field. No other code of the product sends an interim response or uses `httputil.ReverseProxy`, which has the same race.

**What failed.** The model that reviewed the cause tried a test of the context before the call, which still raced. A wrapper with a private map would have had to cover every writer of the headers.

**Test.** `TestCanceledCallDoesNotShareTheHeaderMap` resets streams and closes connections at the first interim response. Without the fix it ended with the runtime's fatal error, and with a report under the race detector.
The copy is not documented by Go, so this test also guards against a change of the library.

**Cost.** One copy of a small map per acknowledgement. Not measured.

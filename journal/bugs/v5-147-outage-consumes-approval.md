# V5-147: A short outage of an HTTP upstream server uses up an approval

**Found** by a model that tested the gateway.

**How it showed.** The server refused connections for 3 s. The call got `unavailable` although nothing was sent, and its retry got `refused`.

**Cause.** The gateway closes the claim as aborted, and the ledger counts that as a write, which outdates a single-use approval. A fix needs a result that means "not executed".

**State.** Open. No fix was attempted yet.

**Test.** `gateway/upstream-outage-consumes-approval` in `internal/knownbug/scripts`, as an expected failure.

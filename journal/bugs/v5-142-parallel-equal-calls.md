# V5-142: Parallel equal calls stay pending

**Found** by a model that tested the gateway.

**How it showed.** Of 8 parallel equal calls with different keys, 5 escalated at the attempt limit while 3 were undecided. Their retries stayed `pending` after those 3 had committed.

**Cause.** `internal/gateway/escalation.go` takes the end of the cooldown for the end of that cause.

**Fix.** The cause also ends with a commit of the same change since the escalation's admission. Each new proposal then needs another commit, so retries cannot multiply the escalations, and the ledger still applies the limit.

**Test.** `TestParallelEqualCallsPassAfterTheAttemptLimit`.

**Cost.** A search for each retry of such an escalation. The old escalation stays in the operators' queue; its approval cannot execute the call again.

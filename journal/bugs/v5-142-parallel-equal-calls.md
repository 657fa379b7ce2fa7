# V5-142: Parallel equal calls stay pending

**Found** by a model that tested the gateway.

**How it showed.** Of 8 parallel equal calls with different keys, 5 escalated at the attempt limit while 3 were undecided. Their retries stayed `pending` after those 3 had committed.

**Cause.** `internal/gateway/escalation.go` takes the end of the cooldown for the end of that cause.

**State.** Open. No fix was attempted yet.

**Test.** `gateway/parallel-equal-calls-stay-pending` in `internal/knownbug/scripts`, as an expected failure.

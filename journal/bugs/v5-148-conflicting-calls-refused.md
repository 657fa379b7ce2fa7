# V5-148: Concurrent conflicting calls get a final refusal

**Found** by a model that tested the gateway.

**How it showed.** Of 8 concurrent approved calls that conflict, 5 got `refused`, although the log had no refusal.

**Cause.** `internal/gateway/authorization.go` answers `refused` after three generations, whatever ended them.

**State.** Open. No fix was attempted yet.

**Test.** `gateway/conflicting-calls-are-refused` in `internal/knownbug/scripts`, as an expected failure.

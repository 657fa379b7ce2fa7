# V5-145: The gateway decides a call's state by its own clock

**Found** by a model that tested wrong clocks at gateways.

**How it showed.** Two hours ahead during one retry, a gateway overruled the operators' denial. Eight days ahead, it executed a keyed call again. With 2 s between two instances, a repeated call was answered `completed` and never ran.

**Cause.** `pipeline.go` and `authorization.go` end a generation by the local clock, and `result.go` compares two machines' clocks without a tolerance.

**State.** Open. It belongs to the execution key that V5-55 needs in the ledger.

**Test.** `gateway/clock-step-overrules-denial`, `gateway/clock-step-executes-keyed-call-again`, `gateway/skewed-instance-discards-repeated-call` in `internal/knownbug/scripts`, as an expected failure.

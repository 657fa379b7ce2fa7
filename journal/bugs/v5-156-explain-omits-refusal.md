# V5-156: `explain` omits some withdrawals by a refusal

**Found** by a model that tested a recorded history.

**How it showed.** The gate denied an approval because of a refusal between the escalation and that approval, and `explain` showed no withdrawal. A model that tested the fixes of names later saw the same for a refusal under another spelling of the resource.

**Cause.** `internal/operator/audit/references.go` searches refusals only after the authorization, and by the literal resource. It is a second model of the gate, as in V5-98.

**State.** Open. No fix was attempted yet.

**Test.** `record/explain-omits-refusal-between-escalation-and-approval`, `decisions/explain-omits-withdrawal-in-other-spelling` in `internal/knownbug/scripts`, as an expected failure.

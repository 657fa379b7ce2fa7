# V5-156: `explain` omits some withdrawals by a refusal

**Found** by a model that tested a recorded history.

**How it showed.** The gate denied an approval because of a refusal between the escalation and that approval, and `explain` showed no withdrawal. A model that tested the fixes of names later saw the same for a refusal under another spelling of the resource.

**Cause.** `internal/operator/audit/references.go` searches refusals only after the authorization, and by the literal resource. It is a second model of the gate, as in V5-98.

**Fix.** The search begins at the escalation of an approval, and at the oldest attestation of a commit, because an earlier refusal on a newer hold withdraws that too. A second search passes the refusals of all resources to the ledger's own function.

**Test.** `TestReplayFindsAWithdrawalExactlyIfTheGateDoes` compares that function with the gate in random histories. `conflicts.txtar` covers the search.

**Cost.** No index relates the spellings of a name, so the second search ends after 2,000 refusals, and `explain` then warns that a withdrawal may be missing. In a busy log that is usual.

# V5-106: on validators of release 0.2, the gate passed but `record` failed

A model that tested upgrades found it. With the new client, a pipeline could apply a change and not record the result.

**Cause.** `RecordResult` first searches for the grant and for a final result. The client discards the searches of release 0.2, which have no read barrier. The gate's claim needs no search.

**Fix.** After `ErrOldValidator`, `RecordResult` looks both up by their IDs. The grant's receipt is a proof. A stale absence of the final result costs at most a denied entry, because the ledger decides.
Without a receipt of the grant the error stays. A repeated gate still refuses, because there an absence would let a change pass.

**Test.** `TestValidatorsBeforeVersion3RecordTheResultOfTheirGrant`. The script is `operations/new-client-cannot-record-on-release-2`.

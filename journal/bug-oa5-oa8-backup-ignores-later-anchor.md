# OA5, OA8: a read-only backup ignored later deletions and redactions

Found by a model that tested the operator's tools. `node --read-only` served evidence that was redacted after the backup. Once retention had deleted a segment of the backup, `log`, `search` and `audit` failed.

**Cause.** The replica knew only its ledger, although the anchors in the object stores record both.

**Fix.** It reads its sealed anchor before it serves, adopts the redactions, and omits the deleted segments. It also asks each peer for its anchor until that answers, and applies what more than `f` of them record, because its own may be lost, corrupt or stale.
If retention has deleted all its segments, it reports the anchor's first retained index, and reads of those segments fail as expired. If no entry remains, `audit` says so and passes, as `log` does.

**No fix exists** if neither its own anchor nor those of more than `f` peers record the redaction. The backup is then indistinguishable from one of a log without it, which must be served.
Nor can a client verify such a redaction, because its entry is not in the backup. `audit` lists the redacted entry as a failure: accepting the validators' word would let them hide evidence from it.

**Test.** `lateranchor_test.go` and `TestAuditOfNoEntryPassesOnlyIfAllHaveExpired`. `TestBackupWithTooFewAnchorsAppliesALaterRedaction` and `TestRedactionAfterABackupCountsAsARedactionInAnAudit` are expected to fail.

**Cost.** Without its own anchor, a read-only validator waits up to 2.5 s for its peers before it serves.

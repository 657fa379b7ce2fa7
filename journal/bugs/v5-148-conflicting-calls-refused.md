# V5-148: Concurrent conflicting calls get a final refusal

**Found** by a model that tested the gateway.

**How it showed.** Of 8 concurrent approved calls that conflict, 5 got `refused`, although the log had no refusal.

**Cause.** `internal/gateway/authorization.go` answers `refused` after three generations, whatever ended them.

**Fix.** The answer after three proposals is `pending`. That alone would keep a call with a used approval pending for ever, with three commits for each retry.
So it is `refused` if two of a request's proposals have the same denial, and an attestation that can cause it has kept its date.

**Tests.** `TestRepeatedConflictsLeaveTheCallPending`, `TestUsedApprovalIsRefused`.

**Cost.** None.

# V4-5: an interrupted `apply` left a claim without a result

Known since release 0.4; a model that tested the Terraform connector showed that the documented rerun did not help.

**Symptom.** After SIGKILL, the rerun stopped at the stale plan and never reached the claim of a deferred write. SIGINT while a claim's answer was in transit also left it open.

**Cause.** `apply` recorded only the claims whose grant its own process had seen.

**Fix.** Each claim is synced to the workspace's `open-claims/` before it is sent (`internal/operator/pipeline/journal.go`). One function records the results from there: after a write, at exit, and at the start of a run. That comes before the plan is read, and before any claim, which would reopen an earlier one. A claim that the log does not show stays in the journal until it can no longer be granted. An interrupt waits for a claim's answer. A lock on the directory keeps a second run from failing the claims of a live one.

**Test.** `TestClaimGetsItsResultAfterACrashAtEachStep` abandons the journal after each step, with a mock of the log. `TestClaimThatExpiredWithoutAGrantLeavesTheJournal`.

**Cost.** Two synced files for each claim. A rerun needs the workspace, and an interrupt can take one more `--timeout`.

# V5-170: `review` retried an approval that the ledger had refused for good

Found by a model that tested the fix of V5-129, which caused it.

**Symptom.** After the operators had denied the same change, `review` waited for its timeout, and advised repeating the command.

**Cause.** Only the ledger knows the denial, and the ingress reported every rejection by the ledger as retryable.

**Fix.** The ingress reports `ErrTeamCanOnlyDeny` as an invalid action. The command now exits with 1 within a second.

**Test.** The tester's script only. No Go test covers it.

**Cost.** `review` still offers the answer "approve" for such a change.

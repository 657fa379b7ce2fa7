# N78: new votes with the same verdicts did not renew a profile

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With deterministic judges, `apply --votes` moved the expiry by 0 s, and the domain stopped committing.

**Cause.** An equal digest of the verdicts was taken for a copy of the old file.

**Fix.** That rule applies only if a case has no `judged_at`.

**Test.** `TestNewVotesWithTheSameVerdictsRenewAProfile`.

**Cost.** None.

# V5-152: `recount` blames the attestor of an obligation that does not apply

**Found** by a model that tested the operators' tools.

**How it showed.** `recount --without identity-provider` said that a revocation fails, although that attestor had signed none of its evidence.

**Cause.** `internal/operator/audit/recount.go` does not skip an obligation whose `condition` is false.

**Fix.** The recount asks the policy's own `IsApplicable`, as the checkers do.

**Test.** `TestRecountSkipsAnObligationThatDoesNotApply`. **Cost.** None.

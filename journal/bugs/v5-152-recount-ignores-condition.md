# V5-152: `recount` blames the attestor of an obligation that does not apply

**Found** by a model that tested the operators' tools.

**How it showed.** `recount --without identity-provider` said that a revocation fails, although that attestor had signed none of its evidence.

**Cause.** `internal/operator/audit/recount.go` does not skip an obligation whose `condition` is false.

**State.** Open. No fix was attempted yet.

**Test.** `retention/recount-blames-attestor-of-inapplicable-obligation` in `internal/knownbug/scripts`, as an expected failure.

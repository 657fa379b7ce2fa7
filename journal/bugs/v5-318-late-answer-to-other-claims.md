# V5-318: Three checks still passed on a late answer

**Found by** a model that tested the connectors.

**Symptom.** After a link failure of 30 s, `declog apply` wrote an exempt resource that had been restricted meanwhile, and a decided one whose attribute named a restricted key. A gateway with a long wait forwarded a restricted call of an observed domain.

**Cause.** The fix of [V5-265](v5-265-late-claim-answer-passes.md) covered only claims that name an authorization. It omitted the claim on exemptions, the exclusive claim without an authorization, and the client's own comparison of attribute values.

**Fix.** `client/claimage.go` has the rule for every kind of claim. `gate` and `apply` pass their own checks as a `Precondition`, which is repeated with a late claim and has the same age limit.

**Tests.** `TestLateGrantPassesOnlyIfALaterAnswerConfirmsIt` and `TestLateGrantRepeatsItsPrecondition`.

**Cost.** A slow run can add a claim on its exemptions. A check that always takes over 20 s ends at `--timeout`.

**Not chosen.** Repeating the whole gate until it takes less than 20 s would count the proofs of thousands of receipts, as in [V5-314](v5-314-large-claim-never-passes.md).

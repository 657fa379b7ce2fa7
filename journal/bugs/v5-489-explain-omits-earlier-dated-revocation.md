# V5-489: `explain` omitted a revocation that slow clocks had dated before the commit

Found by a model that checked a recorded history with wrong clocks.

**Symptom.** A change committed, all clocks were set back by 2 minutes or more, and its client was revoked. The gate denied the commit, but `explain` showed neither the withdrawal nor a warning.

**Cause.** The search for changes of the configuration began at the proposal's earliest admission time, although ledger time can decrease.

**Fix.** The entries after the commit are also searched without that bound. The tester's script passes; no further model has tested the fix.

**Test.** `TestExplanationFindsARevocationThatIsDatedBeforeTheCommit`.

**Cost.** One more parallel search in `explain`.

**An untested lead.** The search for a withdrawing refusal has a similar bound.

# V5-361: Valid variants of one resource are decided three at a time (open)

**Found by** a model that tested the fix of [V4-17](v4-17-rewording.md), which caused it.

**Symptom.** With judges that take 10 s, 9 of 24 concurrent valid changes of one resource got no decision within 60 s. Without the limit, all committed in 12 s.

**Cause.** Under a standing approval or a policy that attests no content, the ledger cannot tell another change from a rewording. Each pending proposal therefore holds one of `max_attempts_per_change` attempts.

**Why it stays.** Without the limit, a burst of rewordings leads to a wrong commit. Admitting the burst and delaying only its commits still reveals every verdict, so the client could submit the endorsed wording later.

**A design that was not built.** Admit further variants into a queue, and let validators judge them at once but hold each verdict until the ledger gives its proposal an attempt, as they do for a call that precedes finality.
That needs a new state in the ledger, its snapshot and the voter, and a mistake in it gives further draws.

**Test.** `TestBurstOfValidVariantsIsAdmitted`, an expected failure.

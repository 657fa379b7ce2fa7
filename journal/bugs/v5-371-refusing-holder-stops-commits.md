# V5-371: one holder that refused a bundle of rationales stopped commits

A model that tested the fix of [P1](p1-vote-precedes-its-rationale.md) found it on separate processes. No release had it.

**Symptom.** Four of 13 validators were stopped, and one holder refused bundles as beyond the budget, which the others had forgotten in a restart. Commits stopped for 30 s.

**Cause.** An author ended the wait of its votes only after more than `f` refusals, which prove that it has exceeded its budget. Without a spare validator, one refusal already denies the bundle its quorum.

**Fix.** A bundle also counts as stalled if holders have refused it and the other responsive validators are no quorum. Votes then leave without their rationales, until the bundle is durable.
The timeouts of [V5-370](v5-370-unbounded-wait-for-rationale.md) cover a holder that is silent instead.

**Test.** `TestOneRefusingHolderWithoutASpareStopsNoCommit`. On separate processes, the longest gap between commits beside the refusing holder is 0.8 s.

**Cost.** While no validator is spare, one holder can make all votes omit their rationales.

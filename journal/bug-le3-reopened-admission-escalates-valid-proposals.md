# LE3: an epoch change admitted proposals and then escalated them

Found by a model that tested the fix of P24, which caused it.

**Symptom.** A lineage was rate-limited and one proposal was pending at a parameter change. Ten later proposals were admitted, and escalated as `epoch_ended`; d22e779 committed them in the next epoch.

**Cause.** The ledger reopened admission for an overdue proposal, but cannot tell one slow case from a stalled lineage.

**Fix.** That change is undone, because a pause is better than a final escalation.

**Test.** `TestOverdueProposalDoesNotReopenAdmissionDuringAChange`.

**Cost.** The [pause of admission](bug-p24-long-leader-timeout.md) is open again.

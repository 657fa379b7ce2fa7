# V5-476: The denial of an older escalation did not stop a call's unclaimed commit

**Found by** a model that tested the gateway, as a lead.

**Symptom.** A call escalated for a restriction, and committed after its release, but was not claimed. Operators denied the escalation, and the next retry was forwarded.

**Cause.** Only the call's latest proposal counted, and the check of [V5-474](v5-474-denial-during-archive-outage.md) covered only commits after the denial.

**Fix.** That check covers every commit of the call. An approval by operators still passes, so that they can approve one escalation and deny its duplicate.

**Test.** `TestDenialOfAnOlderEscalationRefusesAnUnclaimedCommit`, which fails without the fix.

**Cost.** Denying a superseded escalation delays a call that has not been executed by the cooldown.

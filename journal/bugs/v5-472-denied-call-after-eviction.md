# V5-472: A call that operators had denied was forwarded after a failed retry

**Found by** a model that tested the gateway.

**Symptom.** A call escalated for a suspension, and validators evicted its key. After the resumption, one retry failed because the attestor was down. Operators denied the escalation, and the next retry committed and was forwarded.

**Cause.** The instance removed the escalation from its index as soon as its cause had ended, before the call had another proposal. Its search had passed that entry, so it never saw the denial.

**Fix.** The escalation stays indexed until a request holds a later decision of the call.

**Test.** `TestEscalationWithoutASuccessorKeepsItsResolution`, which fails without the fix. A call that nobody has denied is still forwarded.

**Cost.** Retries read the escalation again until the call has a later decision.

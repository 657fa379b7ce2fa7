# V5-404: A change escalates after its denier has approved it

**Found by** a model that tested the fixes of the gateway and the attestor.

**Symptom.** One owner approves and another denies, so the change is refused. The second owner then approves. For the cooldown, the change escalates for omitted evidence, in 3 of 3 runs.

**Cause.** The attestor dates the item at its oldest approval. The ledger accepts a replacement of a refused item only if all items of that kind are newer.

**Rejected on paper.** Dating the item at the newest approval lets a late second approval renew a used one, so one request could be executed twice. A separate item for the new approval leaves the older item in the evidence, which also escalates. A fix probably needs a new rule in the ledger.

**Workaround.** Operators approve the escalation, or the first owner approves again.

**Test.** `TestApprovalAfterADenialSupersedesTheRefusedItem` is expected to fail. It checks the attestor's dates, so a fix in the ledger must replace it.

**A second look** found no safe rule. The ledger sees only the date and the hash of an item, so it cannot tell the retracted denial from an older item that precedes the denial, which a proposer would use to omit it.
The attestation would need a second date, of its collection. That changes a signed format and both verifiers, and was not built.

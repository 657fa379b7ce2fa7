# V5-291: after a change of the operators, a waiver left pending proposals without a decision

Found by a model that tested the operators' tools. The fix of L31 caused it.

**Symptom.** A lineage was down, an operator rotated its key, and the operators waived the lineage. New proposals committed, but an earlier one waited without a deadline, and `redact` waited for it.

**Cause.** A commit proves its waiver against the operators of its own configuration, so the later waiver could not cover it. Its deadline stayed stopped, as in any outage without a waiver.

**Fix.** Such a proposal no longer waits for the waived lineage. It still needs that lineage's minimum, so it escalates.

**Test.** `TestProposalThatCannotProveALaterWaiverEscalates`.

**Cost.** Its client must submit the change again. A commit would need a second configuration in the receipt.

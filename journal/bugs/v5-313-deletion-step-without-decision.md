# V5-313: The webhook admitted the later steps of a deletion without a decision

**Found by** a model that checked the fix of [V5-64](v5-64-later-step-of-deletion-refused.md).

**Symptom.** Anyone could remove the finalizers of a terminating object, and the log had no entry. That broke promise W9.

**Cause.** The policy of the object would refuse such a step as a new grant or a second deletion, so the fix exempted it.

**Fix.** Each step is a change with the action `kubernetes.finalize`, which the new policy `deletion-step` commits on the owner's approval. Without that policy it escalates. The gateway's checks of holds and restrictions remain.

**Tests.** `TestLaterStepOfADeletionNeedsADecision`, and `TestGatewayDecidesEachDeletionOnce`, which now expects a commit for each step.

**Cost.** Up to three more decisions for a volume. A running log needs the policy and a standing approval, or operators resolve each step. Each step's claim stays open for the request timeout.

**Not chosen.** A policy without an attested obligation would need no approval, but would commit any proposer's text. Keeping the action `kubernetes.update` would let an executor apply the step's object.

# V5-311: A deletion's propagation policy could change without a decision

**Found by** a model that tested the gateway.

**Symptom.** An approver did not see whether a deletion orphans the object's dependents. A second deletion of the terminating object could replace `Orphan` with `Background`, and needed no decision. Another model showed that it also removed a claim's last finalizer, `foregroundDeletion`, despite a legal hold.

**Cause.** The content had the options only in `call_digest`. The webhook took every deletion of a terminating object for one without an effect, but the API server sets the finalizers `orphan` and `foregroundDeletion` from each.

**Fix.** The content has `propagation_policy`, and a deletion that would change one of those finalizers is decided.

**Tests.** `TestPropagationPolicyOfADeletionIsDecided`, and `TestGatewayDecidesEachDeletionOnce` with a real API server.

**Cost.** An escalated deletion from before the upgrade escalates again if it sets a policy.

**A wrong guess.** The tester suspected that the policy was no part of the change. The digest did cover it, so one approval never passed another policy.

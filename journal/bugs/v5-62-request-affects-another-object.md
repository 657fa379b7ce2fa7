# V5-62: An admitted request affected another object, or had another effect, than was decided

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** The deletion of a claim destroyed a restricted volume. A restricted pod was evicted. The approval of `GET /orders` through `pods/proxy` admitted `DELETE /orders`.

**Cause.** The webhook took the name in the review for all that a request touches, and the review for the whole request.

**Fix.** A change lists the other objects in `kubernetes.affects`, and from version 5 the ledger applies restrictions to them at the commit, the approval and the claim. A name with the prefix `kubernetes.delete:` also meets a restriction of that action, because an eviction is a creation and a reclamation begins with an update.
The same mistake had three more instances, found by reading: a volume's claim, a namespace's objects, and the objects of a CustomResourceDefinition.
Only `pods/exec` and `pods/attach` are decided, and every other connection is refused. That includes port forwarding, whose review need not have the port.

**Tests.** `TestRestrictionCoversEachRequestThatAffectsItsObject`, `TestConnectionWithAnUndeterminedEffectIsDenied`, `TestRestrictionCoversAffectedKubernetesObjectsFromVersion5`, and `TestGatewayDecidesEachDeletionOnce` with a real API server.

**Cost.** The content of these changes has a new member, so their pending approvals must be given again. A claim's deletion is blocked also if its restricted volume would be retained, which the review does not show.

**Not chosen.** A check in the gateway alone would let the log hold a commit and an approval of a covered change. `terraform.affects` would need no new rule, but has no way to name an action, and would require the volume in the scope of the namespace's team.

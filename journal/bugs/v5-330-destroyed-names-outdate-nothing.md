# V5-330: The objects that a Kubernetes change destroys outdated no evidence

**Found by** a model that tested the connectors.

**Symptom.** The approved deletion of the definition of snapshots removed a volume's only backup. The concurrent deletion of that volume's claim was then admitted on the earlier evidence.

**Cause.** The ledger wrote each affected name literally, with its prefix `kubernetes.delete:`, on which no evidence depends.

**Fix.** From version 5 on, an approval also writes the name without the prefix. That of a cluster, a namespace or a type also writes `kubernetes-object`, on which all Kubernetes evidence depends.

**Tests.** `TestApprovedKubernetesChangeOutdatesTheEvidenceAboutWhatItDestroys`.

**Cost.** After such a deletion, every request that needs Kubernetes evidence is `pending` for the request timeout.

**Limit.** As for Terraform, the affected names of a commit outdate nothing, because no attestor has checked them. No shipped policy commits the deletion of a namespace or a definition, and the evidence about a volume also depends on its claim.

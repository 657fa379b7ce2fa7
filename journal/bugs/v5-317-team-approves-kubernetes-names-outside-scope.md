# V5-317: A team approved a Kubernetes change that affects names outside its scope

**Found by** a model that tested the connectors.

**Symptom.** A team for a cluster's volumes approved a reclaim policy that can destroy another team's claim.

**Cause.** The scope check read only `terraform.affects`. The fix of V5-62 had wanted to spare a namespace's team the volumes.

**Fix.** From version 5 on, the ledger also requires each name of `kubernetes.affects` in the scope. The offline verifiers are unchanged, because earlier resolutions must still verify.

**Tests.** `TestTeamScopeNeedsTheAffectedKubernetesNames`.

**Cost.** A team that resolves the deletion of a bound claim also needs `kubernetes/CLUSTER/_/persistentvolumes/*`.

# V5-52: An unguarded update of a volume destroyed data under a legal hold

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** The deletion of a released, held volume was refused. Its user set the reclaim policy to `Delete`, and the controller destroyed the data.

**Cause.** `webhook.json` sent only deletions of volumes to the gateway. A controller destroys the data first, and only then asks to delete the object.

**Fix.** A third webhook sends each update that can start a reclamation: a new policy other than `Retain`, and, under such a policy, a new `claimRef`, phase or provisioner annotation. No shipped policy covers these, so they escalate.
The control plane may bind and release volumes without a decision, so ordinary binding does not depend on the gateway.

**Test.** `testReclamation` in `TestGatewayGuardsKubernetes`, with a real API server. It fails with the old file.

**Cost.** Operators must apply the new file. Changing a policy to `Delete` needs their approval, also for a bound volume.

**Options, and what remains.**
- Mapping the update to a deletion would check holds and snapshots, but an owner would then approve a change that is not the request.
- A forged `claimRef` and the binder's differ only by their user, so a controller that runs under another name must be added to the condition.
- A new PersistentVolume can name the storage of a held one. The gateway cannot see such aliases, so the manual says to let only provisioners create volumes.

**A hole in the first version,** found by a model that tested the fix. It sent a new `claimRef` only if that had a `uid`, on the guess that one without is a harmless reservation. The controller added the `uid` of a terminating claim, and the data was destroyed. Every change of `claimRef` is now sent.

**The alias is fixed too.** The argument that the gateway cannot see an alias was true, but it need not see one. A fourth webhook sends each new volume that is not retained, unless a provisioner creates it, and that escalates. A retained alias destroys nothing, and a change of its policy was already sent.
`testVolumeAlias` was an expected failure, and now also checks the approval, the retained volume and the provisioner. Provisioners outside `kube-system` must be added to the condition.

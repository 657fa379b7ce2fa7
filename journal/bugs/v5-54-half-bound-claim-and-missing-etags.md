# V5-54: A half-bound claim was attested as without a volume, and an outdated copy as a backup

**Found by** a model that compared the connectors with public failure reports.

**Symptom.** The controller had bound a held volume to a claim, but not yet the claim to the volume. The claim's deletion committed and destroyed the data. Separately, a store listed no ETags, so an overwritten object matched its year-old copy.

**Cause.** A missing field got the favorable meaning: no `volumeName` was "no volume", and two missing ETags were equal.

**Fix.** For a claim without `volumeName`, the source lists the volumes and takes the one whose `claimRef` names the claim. A missing ETag is an error unless `ignore_etags` is set.

**Tests.** `TestHalfBoundClaimHasAVolume`, and the ETag row of `TestS3SourceAcceptsOnlyTheCompleteDocumentOfEachRequest`. Both fail without the fix.

**Cost.** The attestor needs `list` on `persistentvolumes`, and lists them for each query on a pending claim.

**What remains.** The controller can bind a volume between the attestation and the deletion. The log does not see that write, just as it does not see a label that is added then.

**A further instance,** found by a model that tested the fix. A finalizer extends that interval at will: the controller bound a held volume to a terminating claim, and the finalizer's removal destroyed the data.
A pending claim with any finalizer but `kubernetes.io/pvc-protection` is now not attested as `unbound` (`TestPendingClaimIsUnboundOnlyIfNoFinalizerDelaysItsDeletion`).
A scheduled pod or a foreground deletion can probably keep such a claim too; that was not tried. Deciding each finalizer's removal would stop the later steps of approved deletions.

**The remainder is fixed at the step that destroys.** A pod did keep such a claim, as a model that tested the fix showed. Each cause of a delay that the attestor rules out leaves a race, so the check moved.
Kubernetes reclaims a volume only after it has stored the phase `Released`. The webhook now gets that write, and admits it only if the log has a gateway's authorized deletion of the claim's `uid` that names this volume. Otherwise it escalates.
The API server dates each change of a phase, so that member is left out of the change; no approval could match the controller's retry otherwise. The test is `testReleaseOfVolumes` in `TestGatewayDecidesEachDeletionOnce`.

A release now needs the gateway and one search. It needs operators if the claim's deletion bypassed the webhook, is older than 7 days or precedes the upgrade.
Deciding the removal of the last finalizer was not chosen: every claim has one, so each deletion would need a second approval, and the race would remain.

**A hole in that fix,** found by a model that tested it. A volume got a hold while a finalizer kept its claim, and the release passed as a later step. The webhook now asks the attestor for the holds of the volume and its namespace at that step, and refuses the release under one.
It does not check the snapshot again, because the deletion of a namespace removes the snapshot's object first. A hold on the terminating claim itself is [V5-250](v5-250-hold-on-terminating-claim.md).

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

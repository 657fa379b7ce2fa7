# V5-302: The deletion of an instance destroyed a volume under a legal hold

**Found by** a model that tested the archive.

**Symptom.** Under a restriction of `data.delete` on a volume, operators could approve the deletion of its instance, and the gate passed. The escalation had the block device only as a digest.

**Cause.** A restriction with an action skips the attributes of an object with an ARN of its own, so that a held key does not block its users. An instance owns its volumes, and only data stores listed what they own.

**Fix.** In any AWS resource, a block that the change removes or alters adds its `volume_id`, or else its `snapshot_id`, to `terraform.affects`. A deletion that retains the volume or snapshot does not. A database also affects the secret in its block `master_user_secret`.
Comparing all values of removed blocks was rejected: a held bucket would then have blocked the deletion of each load balancer that logs to it.

**Test.** `TestHoldOnAVolumeOrSnapshotCoversTheObjectThatOwnsIt`.

**Cost.** A hold on a volume also blocks a change of its size or tags through the instance.

**A model that tested the fix found a wrong pass and a regression.**

- Under a hold on a managed secret, the gate passed an update that clears `manage_master_user_password`, and the deletion of a Redshift cluster. The plan of that update keeps the computed block, and Redshift has the ARN in a plain attribute.
  `managedsecrets.go` now lists the attributes and flags, selected from the provider's schema. No run against AWS has confirmed that it deletes each of those secrets.
- A hold on a snapshot blocked the deletion of a launch configuration that only names it, because an absent `manage_ebs_snapshots` counted as true. Only images own snapshots now.

The test is `TestHoldCoversOnlyTheChangesThatCanDeleteItsSecretOrSnapshot`.

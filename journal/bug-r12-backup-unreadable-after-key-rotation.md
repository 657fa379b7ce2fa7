# R12: a backup from before a key rotation could not be read

Found by a model that tested the operator's tools. After the documented rotation, no validator started with `--read-only` on an earlier backup. With the old keys they started, but clients refused them.

**Cause.** A validator knew only the epochs in its data directory, and needed a key of the last one.

**Fix.** A read-only validator takes its own and its peers' latest keys from later proofs: a copy in its watermark directory, or the epoch store beside genesis.
That alone failed, because `ReadLog` refused the backup's checkpoint, which retired keys have signed. It now accepts one if more than `f` validators with current keys prove that their logs extend it.

**Tests.** `TestBackupIsReadableAfterAKeyRotation` and `TestRetiredCheckpointNeedsMoreThanFCurrentValidators`.

**Cost.** One more file in the watermark directory, and `f+1` further requests for each page under a retired checkpoint. A validator that has left since the backup still serves only its peers.

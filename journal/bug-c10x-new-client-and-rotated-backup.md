# C10x: a client with only genesis could not read a backup from before a key rotation

Found by a model that tested the fixes of consensus and membership. The client refused the validators' TLS keys.

**Cause.** Since the fix of R12, a read-only validator presented its latest key, but served only the proofs up to its backup.

**Fix.** `GetEpochs` gives registered clients the later proofs too. Peers do not get them, because they would leave the epoch of the backup.

**Test.** `TestBackupIsReadableAfterAKeyRotation`.

**Cost.** None.

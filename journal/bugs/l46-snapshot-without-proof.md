# L46: a snapshot replaced a damaged log without a proof

A model found it in the code. Another saw its log line, `the stored log is unreadable, so the snapshot replaces it`, after ordinary faults.

## Cause

The snapshot was compared only with what the validator could replay. If the stored snapshot was of an earlier epoch, its root was read from the slot table, and a read error waived the proof. The safety file was never consulted.

## Fix

A snapshot needs a consistency proof with the finalized checkpoint and with each trusted one of [L47](l47-damaged-validator-adopts-second-history.md). The root of a stored snapshot now comes from its manifest, also if its parts are damaged, so there is no read that can fail.

A snapshot that is smaller than a trusted checkpoint, and earlier, is normal after a disk replacement. It is installed without a proof, and the checkpoint stays trusted, so the execution of the later blocks compares the two. A smaller one that is not earlier is a fork.

## Tests

The cases of `TestDamagedValidatorRegainsOnlyItsOwnHistory` with a snapshot or a later epoch.

## Cost

A validator with an empty disk and a safety file needs one more round trip, and a peer that can read the hashes, before it installs a snapshot.

# L31: a receipt did not prove its waiver

A model that tested the API showed it: an ordering quorum signed a commit without any vote of one lineage, and named a waiver that no operator had signed. Both verifiers accepted it.
The same quorum can invent votes in a receipt, but not in a full certificate, so there the waiver was the way around a lineage's veto.

## Cause

The entry had only the lineage's name.

## Fix

- From version 5 on, a commit that names a waived lineage carries the waiver's action and signatures. Both verifiers check them against the operators of the entry's configuration, and check the lineage, the domain and the expiry.
- The ledger applies no waiver that this check would refuse. So a waiver ends when a signer is removed, and at the upgrade, because earlier snapshots lack the signatures.
- No gate passes a waived commit without the proof, in any log.
- A new genesis has `proves_waivers`. In such a log the receipt itself is invalid.

## Rejected designs

- Requiring the proof if the checkpoint's block has version 5 passes the script, but the forger chooses that version too. Only genesis is beyond its reach.
- Attaching the waiver when a receipt is built needs a search of the archive on every path, also in `recover`, and fails once retention has deleted the waiver's entry.

## What stays

In a log that began before version 5, `declog verify` accepts the forged receipt, although no gate does. It has the same form as a true receipt of release 0.4, which must still verify.
No receipt shows that operators had not ended a waiver early. `TestReceiptOfAnUpgradedLogNeedsItsSignedWaiver` is expected to fail.

**A failed attempt.** We made `declog verify` and `cli.js` refuse such a receipt without a flag. The saved clusters of releases 0.3 and 0.4 each have a true receipt with a waived lineage, which that refuses too, so we removed it.
A verifier has only genesis and the receipt, and the forger chooses all of the latter. So in such a log it accepts both or neither.

## Tests

`TestCommitWithoutALineageNeedsItsSignedWaiver`, `TestJavaScriptAgreesOnWaivers`, `TestCommitCarriesItsSignedWaiver` and `TestWaiverEndsOnceItsSignaturesAreUnavailableOrInvalid`. The script is `api/receipt-with-unsigned-waiver-verifies`.

## Cost

A waived commit grows by its action and signatures. Clients of earlier releases cannot verify it, and cannot read a new genesis. A gate of this release refuses the waived commits of validators that are not yet upgraded.

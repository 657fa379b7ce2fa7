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

## What stayed in release 0.5

In a log that began before version 5, `declog verify` accepts the forged receipt, although no gate does. It has the same form as a true receipt of release 0.4, which must still verify.
No receipt shows that operators had not ended a waiver early.

**A failed attempt.** We made `declog verify` and `cli.js` refuse such a receipt without a flag. The saved clusters of releases 0.3 and 0.4 each have a true receipt with a waived lineage, which that refuses too, so we removed it.
A verifier has only genesis and the receipt, and the forger chooses all of the latter. So in such a log it accepts both or neither.

## Closed in release 0.6

The only true answer for such a receipt is "unknown", so both verifiers give it the exit code 11, print the decision and name the cause. `--accept-unproven-waiver` turns 11 into 0, and has no effect on an invalid proof or in a log with `proves_waivers`.

| Option | Result |
|---|---|
| Exit with 1 | It calls the true receipts of releases 0.3 and 0.4 invalid, as the failed attempt did |
| A warning beside exit code 0 | A script still takes the forgery for a commit |
| An error from `VerifyCertificate` | Labels, searches and audits verify old receipts with it, and the ledger's results depend on it. The library has `Decision.CheckWaiverProof` instead, which every gate calls |

`TestReceiptOfAnUpgradedLogNeedsItsSignedWaiver`, `TestUpgradedLogNeedsAFlagForAnUnprovenWaiver` with the true receipt of release 0.4, and `TestJavaScriptCommandNeedsAFlagForAnUnprovenWaiver` cover it. A script that verifies such an old receipt needs the flag.

## Tests

`TestCommitWithoutALineageNeedsItsSignedWaiver`, `TestJavaScriptAgreesOnWaivers`, `TestCommitCarriesItsSignedWaiver` and `TestWaiverEndsOnceItsSignaturesAreUnavailableOrInvalid`. The script is `api/receipt-with-unsigned-waiver-verifies`.

## Cost

A waived commit grows by its action and signatures. Clients of earlier releases cannot verify it, and cannot read a new genesis. A gate of this release refuses the waived commits of validators that are not yet upgraded.

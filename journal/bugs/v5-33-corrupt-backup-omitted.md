# V5-33: after a refusal for a corrupt backup, the proposer omitted that report and committed

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

The report of the latest, corrupt backup was attested before that of an earlier, verified one. After the refusal, the change committed with the verified report alone.

## Cause

Validators said only that an obligation had no support, and the ledger guessed the reason: the item with the newest attestation. `latest_by` orders records by their own time, so it recorded the favorable item.

## Fix

One function, `classifyRecord`, tells whether a record supports the change, contradicts it, is about another one, or fails for a reason that a proposer can cause. `checkLatest` and `CompleteRejection` share it. A rejection cites the contrary item under its obligation, and from version 5 the ledger infers nothing from missing support.

Votes on a proposal from before the upgrade are still read in the old way. An item that is cited under an obligation may not return beside older items of its kind.

## Test

`TestRejectionObjectsOnlyToRecordsAboutItsChange`, the cases `contrary, ...` of `TestOmissionOfACitedItemEscalates`, and `TestRejectionOfAProposalFromBeforeTheUpgradeStillWithdraws`. `TestEachDefectOfARecordAboutTheChangeIsAnObjection` falsifies and deletes each member of a valid record for each shipped policy. It requires an objection unless the record then has another subject.

## Cost

A rejection can have one or two more citations. A refusal now names the item where it said that an obligation has no support.

## Rejected designs and wrong guesses

Citing only the contrary item with the newest attestation is enough for a withdrawal, but not here. With a corrupt backup of 2026, a verified one of 2025 and a corrupt one of 2024 that was attested last, the last two alone are valid evidence. So the latest by `latest_by` is cited too.

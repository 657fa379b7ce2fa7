# V5-45: a proposer withdrew another client's commit with favorable evidence

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

A client collected a verified backup for an earlier `created_before`, and submitted the committed change with it. Or it had a standing approval repeat its own reason, "legal hold", which the judges cited. Both withdrew the commit.

## Cause

The ledger took a backup as a fact about every change, although the requester had chosen its time. And it counted any citation of an attested item.

## Fix

The S3 source repeats `created_before`, and the deletion policy takes a record with another one as being about another change, unless it reports a fault in older data.

From version 5, an item that is attested for an obligation is an objection only if it is cited under that obligation. A validator adds that citation if its judge cites a record about this change, and removes the obligation otherwise. The judge's citation itself stays, so the item still may not be omitted.

## Test

`TestJudgeCitesNoObjectionInAnApprovalOfAnotherChange`, `TestRejectionObjectsOnlyToRecordsAboutItsChange` and `TestOnlyACitationUnderItsObligationMakesAnItemAnObjection`.

## Cost

The policy gets a new revision, so a running log needs `--shipped-policies` and new votes. An attestor of the operators' own that limits its check by `created_before` must repeat it.

## Rejected designs and wrong guesses

- Dropping the judge's citation needs no rule in the ledger, but would let a proposer omit an item that the judges rejected.
- Requiring an equal `created_before` would ignore a report that older data lacks a copy, which is contrary to this change too.

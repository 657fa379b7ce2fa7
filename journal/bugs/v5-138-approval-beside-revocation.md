# V5-138: an approval passed after the revocation of its attestor in the same block

## Found

Found by a model that checked a record of clients' requests.

## How it showed

One block had an approval and then the revocation of `backup-service`. The approvals of earlier blocks were withdrawn, and this one passed the gate.

## Cause

Authorizations are tracked after all entries of a block, and `trackApproval` took the attestors and the domain from the configuration at that point.

## Fix

From version 5, it takes the configuration that the approval's entry names, as `trackCommit` does.

## Test

`TestRevocationWithdrawsAnApprovalInTheSameBlock` requires the wrong pass in version 4, the denial in version 5, and a pass after the revocation of an unrelated attestor.

## Cost

None.

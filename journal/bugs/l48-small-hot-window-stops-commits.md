# L48: validators with a smaller hot window stopped for good

A model suspected it from the code, and another showed it on real processes.

## How it showed

Three of ten validators had a window of 8 MiB. After one burst they stopped following the log. The other seven ordered blocks but could not commit, and that lasted.

## Cause

There were two. A validator stopped while an *ordering* quorum reported more pinned data than its window holds, although a commit needs more validators.
And the peers reported their whole open partition as pinned, up to 8 GiB, even once it was sealed. So the pause did not end with the burst.

## Fix

- A validator reports 0 while its ledger is degraded, that is, while the responsive validators cannot commit in some domain. The peers must decide that, because the stopped validator's ledger is stale.
- It reports only the bytes written since the last sealed block, plus the keys of the idempotency window. The store samples its byte count at finalized blocks for that.

## Tests

`TestValidatorsWithOverflowedWindowsReturnWhenACommitNeedsThem` and `TestValidatorWithAnOverflowedWindowReturnsOnceTheOthersHaveSealed`, one for each cause. `TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals` is the twin.

## Cost

A validator that commits need exceeds its window. While the object stores stay down, it may alternate between following and pausing, and nothing but its peers' windows bounds its disk.
`core/small-hot-window-stops-commits-permanently` passes, with and without its trigger.

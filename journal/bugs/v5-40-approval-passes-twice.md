# V5-40: one approval passed the gate twice

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

The approval service's clock was 30 s ahead. The proposer added an older approval of another change, applied the change, and passed again with the same approval.

## Cause

A write is dated no earlier than the attestation that it uses up. But a footprint merged all single-use items into the oldest time, which is right only for the read.

## Fix

From version 5, a footprint also has the newest time of each written key. One from version 4 uses its newest attestation for the resource.

Two more cases of the kind are denied as too old. One is a single-use item that is dated a whole proposal lifetime after the decision, which a policy without `max_age_ms` accepts: a footprint has only that limit instead of its date. The other is a single-use item from before the upgrade, if its change has been executed before.

## Test

`TestOlderItemDoesNotLetAnApprovalPassTwice` requires the wrong pass in version 4 and the denial in version 5. `TestApprovalFromTheFuturePassesOnlyOnceItsDateIsNear` and `TestApprovalThatVersion4DatedBackPassesNoSecondTime` cover the other cases.

## Cost

A few bytes in a footprint that has single-use items of several times.

## Rejected designs and wrong guesses

Using the newest attestation for the resource needs no new field, but misses an approval that is not bound to the resource. Storing an unlimited date would not help either, because the ledger eventually lowers dates in the far future.

# V5-37: under clock skew, an older item replaced a denial

## Found

Found by two models, which tested the decisions and checked a record under clock faults.

## How it showed

With an attestor 20 s ahead, or the validators 40 s behind, a refused change committed with the favorable item that preceded the denial. The online gate still denied it.

## Cause

`recordCitedItems` limited the cited item's time to ledger time, so that a postdated attestation could be corrected. Both attestations were then after that limit.

## Fix

From version 5, the times of attestations are compared only with each other.

## Test

`TestOmissionOfACitedItemEscalates` has an older and a newer item of a fast attestor. Its case of a postdated item required the bug, and now requires the escalation.

## Cost

A cited item that is dated far ahead escalates its change for one cooldown, unless the proposer keeps it in the evidence.

## Rejected designs and wrong guesses

A higher limit, such as the proposal's expiry, only moves the skew at which the bug appears.

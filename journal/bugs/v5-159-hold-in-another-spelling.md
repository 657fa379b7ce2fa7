# V5-159: a hold did not withdraw a commit of another spelling of its resource

## Found

Found by a model that tried to break the fixes of the gate.

## How it showed

A refusal for a hold on `...:db:orders` did not withdraw the deletion of `...:db/orders`.

## Cause

The key of an objection to a resource still came from the literal name.

## Fix

From version 5, an objection is recorded and searched under the spellings of its resource. As for restrictions, an alias matches no other alias.

## Test

`TestHoldWithdrawsEverySpellingOfItsResource`.

## Cost

One more lookup in the history for each claimed change.

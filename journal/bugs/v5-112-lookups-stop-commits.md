# V5-112: one client's lookups stopped all commits

Found by a model that tested the API.

## How it showed

A client with 1,024 recent escalations sent `GetDecision` with `before_submit`, 64 at a time, for 20 s. Nothing committed for over 40 s after it had exited.

## Cause

For a throttled client, and during an outage, each call evaluated the policies on the replica's loop, for 9 ms. A canceled call freed its slot but left its callback in the queue.

## Fix

- The loop only lists the waiting domains, and takes no input of the client. The handler matches the change, and only if some domain waits.
- The loop skips the callback of a canceled call.
- `Submit` had the same mistake. It now passes the domain that its handler has matched.

The review also proposed a slot per client until a callback has run. With callbacks of constant cost, of which the canceled ones are skipped, the existing limit on live calls suffices.

## Tests

`TestLoopSkipsTheCallbackOfACanceledCall`. `TestCheckAdmissionNeedsResponsiveThreshold` now also requires the right refusal for an attempt without a change, which no policy could have matched.
In `api/lookups-of-one-client-stop-all-commits`, the other client now commits after 0.2 s.

## What remains

The ledger still matches the change of an *ordered* attempt of a throttled client on the loop. The quota of block space bounds those.

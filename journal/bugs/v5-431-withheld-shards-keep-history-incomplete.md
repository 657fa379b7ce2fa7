# V5-431: withheld shards kept `history_complete` false under load

Found by a model that examined [V5-137](v5-137-late-handover.md).

## How it showed

In the simulator, one of four validators sends another no shards of its rationales. Under steady load, the latter never reports a complete history within 15 s, although it repairs each shard.
On saturated cores, a real replacement that missed pushes by itself stayed incomplete for about 30 s after it had rebuilt its archive. No data is lost.

## Cause

`history_complete` needs an instant at which no repair is queued. A repair waits 1 s for a late push, and by then the next shard is missing. The queue of evidence shards has the same rule.

## Attempts

- Repairing a shard of rationales at once passes the test. It was not kept: the delay keeps a congested link from fetching `t+1` shards for each late offer, and several liars could still keep one repair in progress at all times.
- Ignoring the recent shards that the validator has not acknowledged would be safe for a handover, because a quorum of the current committee has them. It was not built: it weakens the documented meaning of `history_complete`, which the simulator's final check enforces. A handover needs a status field of its own for that.

## Fix

The second attempt was built for rationales first, whose [new rate](../decisions/storage-of-small-batches.md) made it necessary, and then for evidence.
A shard has 5 s to arrive if the validator was up to date at the attempt's admission, and the ledger has no acknowledgement of it by that validator. A quorum without it thus has the attempt.
A shard that it has acknowledged and lost, one that it missed while it was behind, and one whose repair has failed count at once, as before.

This changes the meaning of `history_complete` by those 5 s. No exact meaning can be met: while an ingress withholds its pushes, the newest shard is missing at every instant.
A second status field would have left the first one useless under load, for the alert and for the operators who replace disks in turn. `missing_shards` stays exact, and the simulator's final check now requires it to be 0 as well.

## Tests

`TestHistoryIsCompleteAlthoughOneIngressWithholdsItsShards`, `TestHistoryIsCompleteAlthoughOneAuthorWithholdsItsRationaleShards` and `TestHistoryIsIncompleteIfAMissedShardIsNotRepaired`.

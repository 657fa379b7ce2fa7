# AB1: after a change of size, `t+1` object stores lacked the rationales

Found by a model that tested the archive. After growth from 5 to 6 validators, the stores of validators 0 and 5 restored all entries, but only 8 of 40 rationales.

**Cause.** Their shards used the segment's code, which a larger committee repeats.

**Fix.** A shard names its code, and authors use that of the current committee. After a change of size, holders collect new shards while no new segment is due, and keep their first ones. `missing_supplements` counts that work for all but `t` authors. `history_complete` does not wait for it, because that would delay the next membership change.

**Test.** `TestAnyTPlusOneObjectStoresRestoreRationalesAfterGrowth`.

**Cost.** The shards of earlier rationales take twice the space.

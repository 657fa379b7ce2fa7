# N10: `least_redundancy` was too high after a shrink

Found by models that tested the archive and membership changes. After shrinking from 7 to 4 it reported 2, and two lost disks destroyed evidence.

**Cause.** The status and the eviction check subtracted the current committee's `t+1`, but data keeps the code of the committee that stored it.

**Fix.** Both group the catalog by erasure code, and apply `ShardLayout.CountTolerableLosses` to the validators that report each segment. That also counts repeated shards correctly after growth. A catalog subtree counts with the code of every epoch that it may span.

**Test.** `TestRedundancyUsesTheCodeOfAnEarlierCommittee`.

**Cost.** After a shrink, fewer faults suspend eviction while old segments are in the hot window.

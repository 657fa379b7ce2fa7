# N14: retention left entries without their configuration or ballots

Found by a model that tested the archive. Once retention had deleted a segment, `audit` failed at the first entries. After two configuration changes, `log` and `search` failed too.

**Cause.** The ledger keeps a margin and one configuration's subtree before the unexpired entries. The entries in that extra part are expired and can depend on deleted segments, but `first_retained_index` included them.

**Fix.** After each deletion, a validator scans the expired entries at the start of the catalog, and reports the index after the last incomplete one. A binary search skips a deleted configuration. The scan never passes an unexpired entry. The ledger is unchanged, so an affected log is readable after the upgrade.

**Test.** `TestRetainedEntriesHaveTheirConfigurationAndBallots` and `TestSearchPageReportsAMatchThatRetentionHasDeleted`.

**Cost.** Each validator reads up to 4 million expired entries and their blocks per deletion. A reader that starts before the scan has passed the incomplete entries can still fail there, as can `audit` at an expired entry that more than 4 million others overtook while it was pending.

**Recurrence.** One run in three still failed. The scan checked only an entry's `first_height`, but a ballot's group can also name attempts in earlier blocks, and its proof needs their IDs. The scan now decodes the blocks of each entry. If a statement names a deleted block, it collects the entry's ballots as a read does. A fixed margin of blocks was rejected, because it could hide entries under a legal hold. The test is `TestRetainedEntriesHaveTheBlocksOfTheirBallotGroups`.

**Open.** The value is too low between a deletion and its scan. `TestFirstRetainedIndexIsFinalAtADeletion` is expected to fail.
No fix was attempted: a higher provisional value could hide held entries, and even a scan before the deletion would not help a reader that got the value just before it. Only expired entries are affected, and a second read succeeds.

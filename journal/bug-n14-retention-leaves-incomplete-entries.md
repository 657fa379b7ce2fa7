# N14: retention left entries without their configuration or ballots

Found by a model that tested the archive. Once retention had deleted a segment, `audit` failed at the first entries. After two configuration changes, `log` and `search` failed too.

**Cause.** The ledger keeps a margin and one configuration's subtree before the unexpired entries. The entries in that extra part are expired and can depend on deleted segments, but `first_retained_index` included them.

**Fix.** After each deletion, a validator scans the expired entries at the start of the catalog, and reports the index after the last incomplete one. A binary search skips a deleted configuration. The scan never passes an unexpired entry. The ledger is unchanged, so an affected log is readable after the upgrade.

**Test.** `TestRetainedEntriesHaveTheirConfigurationAndBallots` and `TestSearchPageReportsAMatchThatRetentionHasDeleted`.

**Cost.** Each validator reads up to 4 million expired entries per deletion. A reader that starts before the scan has passed the incomplete entries can still fail there, as can `audit` at an expired entry that more than 4 million others overtook while it was pending.

**Open.** In one of three later runs, all validators reported index 75 before and after an `audit` that failed at entries 76 to 79 with a deleted block. So the scan's delay is not the cause. The scan checks only an entry's `first_height`, but a ballot's group can also name attempts in earlier blocks, and `AttachBallots` needs their IDs to prove the group. `TestRetainedEntriesHaveTheBlocksOfTheirBallotGroups` is expected to fail. An exact fix must decode the ballots in the scan. A fixed margin of blocks could hide entries under a legal hold, which the scan does not know.

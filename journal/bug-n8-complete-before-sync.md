# N8: `history_complete` was reported before repaired shards were synced

Found by a model that checked recorded histories. A replaced disk reported a complete history and was killed within 200 ms. After the loss of another disk, a commit's evidence was gone.

**Cause.** A repair batch ended when its shards were in the write buffer.

**Fix.** A batch stays active until the next sync. The same assumption was in four other places:

- A replica that had not caught up reported a complete history. Being "caught up" did not suffice, because that allows a lag of a few blocks. It now needs a ballot of the current run in the ledger.
- A decision whose shard was appended but not synced was not queued for repair.
- The scrub repaired a corrupt shard without reporting it. It now only verifies, and queues the repair.
- A failed repair left the report for `least_redundancy` for a second each time.

The reproduction then timed out in its sixth round: an empty disk waited 8 s for the hot shards of each sealed segment that it tried to build. After one such failure it now leaves the others to the
reconciler (`TestEmptyDiskWaitsForTheHotShardsOfOnlyOneSealedSegment`).

**Tests.** `TestCompleteHistoryHasDurableShardsOfDecisions` and `TestEmptyDiskIsIncompleteBeforeItCatchesUp` open the disk's durable state at the first report. The first needs a slow link: otherwise the archive's builder fetches the shards long before the report, and the bug does not show.
`TestRedundancyOmitsShardsWhoseRepairFails` guards the last point; it also passed before, because the scrub queued a duplicate.

**Cost.** One sync per repair batch, grouped with the others. A corrupt shard waits a second for its repair.
`TestAdmissionFollowsALineageWithSlowLinks` was within 2% of its limit, with and without this fix, because repairs took a tenth of the slow link. Slow repairs now pause for 4 s while the judge waits for evidence; the test then passed on 8 of 8 seeds.

# Seals kept an idle log busy

Found by a model that ran `TestParameterSeeds` on new seeds. With `snapshot_interval_blocks` = 1, seed 820197 sealed 490 segments for 6 entries in 46 s, and a validator never reported a complete history.

**Cause.** A segment ended after eight snapshot intervals, here 8 blocks. Its acknowledgements caused as many blocks, so each seal filled the next segment.

**Fix.** With blocks of version 3, that limit is at least 64 blocks. The limit is part of the format: without the condition on the version, `TestGoldenSegment` failed.

**Limit.** A `segment_bytes` below the size of those blocks caused [the same loop](bug-mc2-small-segment-bytes.md).

**Test.** `TestSealsDoNotKeepAnIdleLogBusy`.

**Cost.** With an interval below 8, an idle log seals after about a minute instead of sooner.

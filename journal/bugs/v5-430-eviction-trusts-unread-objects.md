# V5-430: eviction deleted the last copy of segments whose loss nobody had noticed

Found by a model that tested the second fix of [V5-381](v5-381-full-disk-stops-eviction.md). It saw the loss once in five runs without that fix.

## How it showed

All four object stores lost the objects of two segments that the hot windows still held. Ordinary load then filled the windows, all validators evicted those entries, and `audit` failed.
Without the deletion, `audit` passed.

## Cause

Eviction relied on the validators' reports, and a validator reports an object as held until it happens to read it. The probe reads only the oldest and the newest, and the scrub runs once a day.
A validator that had noticed its own loss still evicted, because its peers' reports were as uninformed, or up to 5 s old.

## Fix

The store evicts only up to a limit, which `evictionCheck` sets after it has read each segment of the partitions that are due.

- The trailer of the validator's own object confirms a segment. A failed read goes to the reconciler, which rebuilds the object from the hot windows.
- Once the window is 7/8 full, one byte from the objects of `t+1+f` peers confirms it too. So a validator whose store is down still evicts. [V5-432](v5-432-peers-confirm-corrupt-objects.md) replaced that read.
- A peer that lacks the requested object checks its store, because it may have evicted that segment already.
- A confirmation ends after 10 s, or as soon as an object that it relies on counts as missing. It is repeated after 5 s.
- A window that overflows while it awaits a confirmation counts as full.

The earlier conditions of eviction still apply, and no message or file has changed.

## What it does not cover

[V6-1](v6-1-eviction-trusts-trailers.md) has closed both gaps below.
The reads prove that an object exists at its full length. Corrupt rows are found only by the scrub; reading whole objects would about double its traffic at peak load.
A check covers at most the newest `4 * hot_window_bytes / segment_bytes` segments of its range, and at least 1,024, because the first partition after a state transfer spans all earlier history.
That is 32 times the full segments of a partition. It was still too many, so [V5-433](v5-433-eviction-checks-skipped-history.md) omits the skipped history.

## Test

`TestUnreportedLossOfASegmentPreventsItsEviction`, `TestValidatorWithoutItsObjectDoesNotEvictOnOutdatedReports` and `TestEvictionCheckIsRepeatedWhileNoSnapshotIsSaved` fail without the fix.
`TestEvictionCheckIsPromptWithAToleratedFault` is the harmless twin. On four processes, `audit` now passes after the deletion.

## Cost

One small read for each segment, repeated every 5 s until the next snapshot. A validator whose store is down makes that read at each peer instead.
A validator that lacks an object, or has not verified it, evicts at 7/8 of its window instead of 3/4.

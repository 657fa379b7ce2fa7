# V5-433: eviction awaited reads of history that the validator never had

Found by a model that tested the fix of [V5-430](v5-430-eviction-trusts-unread-objects.md), which had caused it.

## How it showed

A validator lost its disk and its objects, and returned under load to a log of about 880 segments. Each request to an object store took 0.2 s.
Its files grew to more than twice its hot window of 20 MiB. The promise is 9/8.

## Cause

The partition in which a state transfer happens spans all the history that the transfer skips. The check before its eviction read up to 1,024 of those segments, and the validator kept following the log meanwhile.

## Fix

`Store.MarkSkipped` records the range from the store's end to the end of what the installed snapshot has sealed, and the manifest keeps it until that history is evicted. A check omits the segments that lie wholly in such a range.
It still covers the history from before the transfer, and all that was unsealed at the transfer, whose shards the validator repairs.

## What it does not cover

A validator can hold a little of a skipped range: the shards of proposals that were pending when it fell behind, entries that it copied later, or older data if both its snapshots were damaged. It evicts those without a read. The validators that followed the log at that time still check those segments.
A transfer under an earlier release left no record, so the limit of V5-430 on the number of segments remains.

## Test

`TestEvictionCandidateOmitsOnlyTheSealedHistoryThatWasSkipped` fails if the range is not omitted. On four processes, the validator's peak fell from 2.15 of its window to 1.07 and 1.11. The others can still exceed theirs, which is [V5-434](v5-434-slow-stores-delay-eviction.md).

## Cost

The manifest has the optional field `skipped`.

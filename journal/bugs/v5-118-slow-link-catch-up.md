# V5-118: over a slow link, catching up took a minute and a large shard was never repaired

A model that tested the core found it.

## How it showed

With a link of 2 Mbit/s, a validator needed up to 56 s and 14 MB for 1.1 MB of blocks. With 10 Mbit/s, its shard of a bundle of 15 MiB was still missing after 130 s.

## Cause

Both transfers had fixed timeouts: 700 ms for up to 2 MiB of blocks, and about 8 s for the shards. Each retry or hedge shared the link with the earlier responses, so all were late.

## Fix

- A block request has `max_bytes`, at first 128 KiB. It grows up to four times after a quick response and halves after a late one. After a late single block that exceeds it, the next timeout is twice that response's time. Silence changes nothing, so a partition does not slow the recovery from it.
- The timeout of a shard repair lets the shards of all peers arrive at 1 Mbit/s. The review proposed to double it after each failure, but each failed attempt leaves the link full for the next one.

## Tests

`TestCatchingUpOverASlowLinkFetchesFewDuplicates`, `TestFetchWindowSettlesBelowTheTimeoutOfEachLink`, `TestLateLargeBlockExtendsOnlyTheNextTimeout` and `TestLargeShardIsRepairedOverASlowLink`.
The scripts are `core/slow-link-catch-up-stalls-commits` and `core/slow-link-never-repairs-large-shard`.

## Cost

The peer protocol gains `BlockRequest.max_bytes`. A fast link needs two round trips to reach the full size, and a round trip above half of the leader timeout keeps the first size.
A repair on a slow link still receives every peer's shard, about three times the bundle. If its requests are lost, the repair of a bundle of 16 MiB is repeated only after about 6 minutes.

# V5-118: over a slow link, catching up took a minute and a large shard was never repaired

A model that tested the core found it.

## How it showed

With a link of 2 Mbit/s, a validator needed up to 56 s and 14 MB for 1.1 MB of blocks. With 10 Mbit/s, its shard of a bundle of 15 MiB was still missing after 130 s.

## Cause

Both transfers had fixed timeouts: 700 ms for up to 2 MiB of blocks, and about 8 s for the shards. Each retry or hedge shared the link with the earlier responses, so all were late.

## Fix

- A block request has `max_bytes`, at first 128 KiB. It grows up to four times after a quick response and halves after a late one. After a late single block that exceeds it, the next timeout is twice that response's time. Silence changes nothing, so a partition does not slow the recovery from it.
- The repair of a bundle of 1 MiB or more assumes 1 MiB/s: it hedges after the bundle's transfer time at that rate, and ends after three of them. After a timeout it assumes 64 KiB/s, until a quick repair. Halving the rate at each timeout was tried: at 1 Mbit/s, each attempt left more bytes queued than the next one could wait for, and 27 requests gave no shard.

The first attempt kept the quick hedges, and only let the pull last until all shards could arrive at 1 Mbit/s. It passed its test and failed the script: six parallel responses overflowed the link's queue, connections ended, and the pull then waited minutes for responses that were lost.

## Tests

`TestCatchingUpOverASlowLinkFetchesFewDuplicates`, `TestFetchWindowSettlesBelowTheTimeoutOfEachLink`, `TestLateLargeBlockExtendsOnlyTheNextTimeout` and `TestLargeShardIsRepairedOverASlowLink`.
The scripts are `core/slow-link-catch-up-stalls-commits` and `core/slow-link-never-repairs-large-shard`.

## Cost

The peer protocol gains `BlockRequest.max_bytes`. A fast link needs two round trips to reach the full size, and a round trip above half of the leader timeout keeps the first size.
A silent holder delays the repair of a large bundle by one second for each MiB, also on a fast link, and by 16 s after a timeout.

On a loaded machine, the first script once took 25 s. Four later runs took 5.3 to 9.9 s, and three of the second 39 to 56 s.

The fix caused [V5-321](v5-321-liar-sets-fetch-timeout.md).

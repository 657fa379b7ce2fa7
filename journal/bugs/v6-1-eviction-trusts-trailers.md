# V6-1: eviction deleted the last copy of a segment whose rows were corrupt

Found by a model that reviewed the archive of release 0.5. [V5-430](v5-430-eviction-trusts-unread-objects.md) and [V5-432](v5-432-peers-confirm-corrupt-objects.md) had both named this gap, and left it open to save reads.

## How it showed

Sixteen processes had windows of 12 MiB. The first half of one segment's object was overwritten in 11 stores, and load then filled the windows. Each row is one run.

| Corruption | Release 0.5 | With the fix |
|---|---|---|
| Before the eviction | All 16 evict. `audit` fails on 2 entries, and `least_redundancy` stays 10 | The 5 intact validators evict, and the other 11 wait. `least_redundancy` falls to -1, and is 10 again about 25 s later. `audit` passes |
| After the eviction | `audit` fails, and `least_redundancy` stays 10 | `audit` fails, as it must. `least_redundancy` is -1 on all 16, 12 s later |

## Cause

The check before an eviction read only the trailer. Rows of evidence have no proofs, so a failed read could not tell whose object was wrong, and told nobody.

## Fix

The invariant is that a validator's shard is on its disk or in an object that a full read has matched with its digest.

- A `confirmer` reads the whole object, for the validator's own eviction and for a peer's `confirms_object`. The scrub uses the same `checkDigest`.
- A rebuilt object is read back in full, because no eviction follows the rebuild of old history, and a handover relies on it.
- A failed fetch sends `suspect_segment` to all members, and a wrong row sends it to its sender. They verify the object at 8 MiB/s, taking the reporters in turn.
- A check used to stop after `4 * hot_window_bytes / segment_bytes` segments, which could omit small ones. It now stops only once it has read more bytes than the window holds.

| Option | Result |
|---|---|
| Read back each upload in full | Not built. It delays each seal, and misses damage in the hours until the eviction, which is this bug |
| Read in full at each repetition of the check | Rejected. The check recurs every 5 s until a snapshot, and a partition has up to 8 GiB |
| Remember a match for the time in which the scrub would read a partition, and read only trailers meanwhile | Chosen. The repetitions then read at most 8 MiB/s. That is 17 minutes by default, and 0.2 s with 12 MiB |
| Count a reported object as missing until it is verified | Rejected. One liar could stop all eviction |
| One queue for own and peers' confirmations | Rejected. With 16 requests of each of 5 liars, the own eviction would get 4 of 84 reads |
| Four unpaced reads at a time | Not measured. They would hash on four cores at once, so the reads are paced at 128 MiB/s. The review computes 2.3 MB/s as the need at peak load |

## What failed

- The first read-back changed nothing. Its error was `ErrUnreadable`, which the reconciler took as "stored", and the next read of the trailer counted the object again. `TestRebuiltObjectCountsOnlyAfterAFullRead` found that.
- `TestUnreadableObjectStoresAreReportedAndStopEviction` failed with 2 of 12 seeds, and with 3 of 12 without the fix. Once all objects counted as missing, the probe forgot the outage, and its error stayed for up to 4 s. All 12 pass now.

## Cost

Four validators and the load shared three cores, at 150 incompressible proposals per second for 50 s, with segments of 16 MiB and windows of 256 MiB. All validators evicted during each run. The runs alternated, on a busy machine. The figures are from intervals of 5 s.

| Run | Median p50, ms: before; after | Median p99 | Worst p99 |
|---|---|---|---|
| 1 | 557; 482 | 1,605; 2,331 | 3,446; 2,826 |
| 2 | 478; 427 | 1,261; 1,201 | 2,192; 2,233 |
| 3 | 446; 457 | 1,252; 1,215 | 3,494; 5,771 |

The noise exceeds any difference, so this shows no cost and cannot exclude a small one. It was not measured with 64 machines or with S3.
A check makes as many requests as before, so [V5-434](v5-434-slow-stores-delay-eviction.md) is unchanged where latency limits a store. A store with little bandwidth now delays eviction too.

## What it does not cover

Damage after the last full read is found only by the scrub or a read. No design survives `N-t` corrupt stores after the eviction.

## Tests

`TestCorruptRowsPreventTheEvictionOfTheLastCopies`, `TestFailedReadMakesEachHolderVerifyItsObject` and the others of `corruptrows_test.go`.

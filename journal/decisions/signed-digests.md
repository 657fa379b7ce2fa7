# A kept store is verified with signed digests

## Problem

The digests of a validator's objects existed only in its data directory. After the loss of that disk, each object needed a [proof by fingerprints](shard-adoption.md), for which `t+1+f` peers read theirs: 7.4 times the store's size among 16 validators, and 27 times among 64.
The verification ran at the rate of the scrub, so for up to 30 days. And one lost object made all others count as missing until each trailer had been read, which takes 12 hours for three years of peak load.

## Options

| Option | Verdict |
|---|---|
| A signature in each object | No further request. But it is a new format, gives nothing to existing archives, and a new key would have to rewrite every object |
| Write the signed digests before each upload returns | No window in which a digest is unsigned. But each seal would wait for two more requests, behind those of a rebuild |
| Import a directory's signed digests into the data directory | Unsound. The check after a state transfer counts an object that has a local digest once its trailer is read, so objects would count without a full read |
| **One signed object for each directory of 1,000 segments, written in the background and consulted for each object** | Chosen |

A signed digest can only save a proof. If it is absent, invalid or different, the peers decide as before. So damage to those objects costs time, and never causes a rebuild.

## Replay

Whoever can write to the store can restore an earlier signed object. A record says that this key's holder verified these bytes, so I looked for the cases in which one segment has two genuine objects.

| Earlier object | Effect of its replay |
|---|---|
| Has a bundle that was redacted later | None. Redaction withholds bytes, and rewrites no object |
| Has zeros for a lost bundle that returned later | It would count as complete, if the marker of the loss is deleted too. **Such digests are therefore never signed** |
| Belongs to another build of the segment, or to another shard index | Its key and trailer differ, and are checked first |

The signature covers the log, the owner's name and the directory. A digest of the previous key does not count, unlike a manifest of the search index, because a rotation may follow the theft of that key.

## One lost object

A lost object now causes a read of up to five trailers: the oldest and the newest object, the last rebuilt one and the two closest. The loss of a store, of a directory or of the latest uploads affects one of them, and has the old result.
Otherwise the object is rebuilt alone, and a listing of all directories looks for others: 13,600 requests for three years of peak load, instead of 13.6 million.

Two cases still make all objects count as missing until they are checked: a second loss during the sample, and the loss of the latest upload in an adopted store, which may be a rollback to a predecessor's objects.

## Results

| `TestThreeYearHistory`, 6,600 segments of 1 KB, 4 validators | Result |
|---|---|
| Objects that peers read for a kept store | 0 |
| Reads of the catalog's headers at the peers | 701, which is one header for 32 segments, about 1.7 times |
| Segments that did not count after one loss | That one. 7 listings, and 16 reads of trailers |

The target was no read at the peers at all, and **the headers miss it**. Only the catalog says which build of a segment was sealed, and its headers are coded across all stores. For objects of 16 MiB they are about 0.04% of the store's size (computed).
With four real processes and SeaweedFS, a validator without its data directory had verified its store within 25 s. One peer's store had 16 reads of shards in that time, and 14 in 30 idle seconds.

Without peers the verification has no reason to be slow, so it runs at the 128 MiB/s of the check before an eviction: 1.7 days for a year at 500/s, instead of 26 (computed).

## What failed

- The queue of outdated directories is in memory. A restart within a second of an upload left 1,997 digests of the synthetic history unsigned. Each start now compares all directories after 10 s.
- That comparison first listed every directory, also during an adoption that had just listed them. It now takes only directories with objects that count.

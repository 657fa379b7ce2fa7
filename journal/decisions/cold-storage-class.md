# Old shards move to a colder storage class

## Problem

Three years at 2,000 decisions per second cost 5.7 million dollars in standard storage. A class that is five times cheaper charges 0.03 per GB read, and the scrub read everything monthly: with that class, the cost would be 9.9 million.

## Who moves the objects

| Option | Verdict |
|---|---|
| The validator copies each object onto itself with another class | In a versioned bucket that adds a version, and Object Lock keeps the old one. Not built |
| The validator installs a lifecycle rule | Its credentials could then also expire all objects. Not built |
| **The operator adds a rule, and `preflight` compares it with `cold_after_days`** | Chosen. The prefix `LOG/0` already selects exactly the directories of segments, also in existing archives |

## The order of the scrub

| Option | Verdict |
|---|---|
| The ascending pass, slowed to a year | Damage to a range is found after half a year on average, and all validators look at the same segments together |
| Single objects in random order | Each needs up to three headers of the catalog from 24 stores. Those 72 requests cost more than the object's 16 MiB (computed) |
| A shuffled list of the objects that are cold when a pass begins | An object that becomes cold just after the start can wait two years |
| **A fixed cycle of 2^20 slots, and a keyed permutation from slots to groups of 32 segments** | Chosen. Each object is read once per cycle, the rate follows the store's size, and the state is one number |

The slots advance with running time, so an outage of the validator lengthens the cycle.

## Listings

A monthly listing finds absent objects, and compares a hash of each key, size and entity tag with that of the previous listing. A changed object becomes unverified, so the existing verification reads it.
The first listing is trusted. Warm directories are listed daily, so for new objects it precedes several full reads. A change before the first listing of an object that is already cold is found only by the cycle.
So is one whose listing is followed by a crash before the next snapshot, because the new version is stored at once and the set of unverified segments with the snapshot.

## What S3's documentation says

| Assumption | Source | Result |
|---|---|---|
| `GLACIER_IR` needs no restore; `GLACIER` and `DEEP_ARCHIVE` do | [Working with archived objects](https://docs.aws.amazon.com/hi_in/AmazonS3/latest/userguide/archived-objects.md) | Holds |
| `INTELLIGENT_TIERING` can always be read at once | The same page, and [Tiering](https://docs.aws.amazon.com/AmazonS3/latest/API/API_Tiering.html) | **Wrong.** Its optional archive tiers take an object offline after 90 days or more without a read. The monthly scrub had hidden that. The class is now refused with a slower scrub |
| The entity tag is the MD5 digest, so it can be predicted | [Object](https://docs.aws.amazon.com/sdk-for-ruby/v2/api/Aws/S3/Types/Object.html), as quoted by several client libraries | Not with SSE-KMS or SSE-C. It reflects only the content, so listings are compared with each other |
| A rule moves every object under its prefix | [The default minimum size](https://docs.aws.amazon.com/boto3/latest/reference/services/s3/bucketlifecycleconfiguration/transition_default_minimum_object_size.html) | Not those below 128 KB. Such shards stay in the standard class, and are only scrubbed less often |

I found no statement that a transition keeps the entity tag. If one changed it, each object would be read once more, which is a third of the retrieval fees. SeaweedFS has no transitions, so the test uploads the same content with another class. The prices of requests to the cold class are not confirmed either, which is one reason why they are flags.

## Requests

Four validators ran against SeaweedFS behind a counting proxy, with segments of 2 MiB. One store had these requests in 71 s, with 9 segments:

| Object | Writes | Listings | Reads |
|---|---|---|---|
| Shards, including about 16 probes | 9 | | 40 |
| Anchors | 17 | | 10 |
| Signed digests | 9 | | 9 |
| Search index, besides 21 deletions | 24 | 8 | 24 |
| Watermark; store ID | 15 | | 14 |

`declog capacity` therefore counts 7.4 writes and 9 reads for each segment, including the read before its eviction, and 0.21 writes and 0.45 reads a second. The merges of a large index write more tables than these did.
A cycle over 6,558 cold objects of the synthetic history read each once, apart from the groups that a restart repeated, and 0.85 headers for each group. The model takes 3, because the upper levels of a full-size catalog do not fit into the cache.

## Result

With panels of 32, 1,130 days cost 2.03 million dollars with `cold_after_days = 7`, against 5.79 million with the same requests in the standard class: **35.1%**, or 35.6% of the 5.7 million that omitted requests. The target was 35%, so the documented setting misses it narrowly.
One day instead of 7 gives 34.3%, and a cycle of two years 29%. I kept 7 days, because recent evidence is what clients read, and the model has no client.

A third of the remaining cost is the scrub's retrieval. Fewer bytes would cut all three parts.

## What it costs

One corrupt byte in a cold object can go unnoticed for a year instead of a month. All 64 validators have different orders, so some object of each segment is read about every 6 days.

# L27: the history of writes exceeded its limit

A known issue of release 0.4.

**How it showed.** Under a steady load of distinct keys, the history grew beyond its limit of keys before it shrank.

**Cause.** Above the limit, each rewrite of a shard shortened the covered period by a 256th. That took effect only at later rewrites, which meanwhile added keys.

**Fix.** From version 5, the shard that has just grown gives up as many of its oldest writes as the history has too many, and their latest date becomes the bound of the forgotten writes. A write that is dated in the future stays.

**Test.** `TestWriteHistoryStaysWithinItsKeyLimit` also checks that every write after that bound is kept, and that the history still covers half of its limit.

**Cost.** A full history sorts and rewrites one shard again at times. That time was not measured. The journal of recent updates is outside the limit, as before.

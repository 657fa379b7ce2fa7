# V5-382: one client's backlog excluded the other clients of its domain

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md), which caused it. No release had it.

## How it showed

With judges that took 60 s, one client's undecided shards took 30% of the hot window. Another client with nothing pending was refused 2 KB until the judges answered.

## Cause

`DiskBacklog` counted bytes per domain only.

## Fix

It also counts per client and domain. A client gets four fifths of what the others have left of the limit, and a domain nine tenths. A client without a backlog may use the rest.

**Cost.** A domain with several clients now takes up to 34% of the window, and leaves less to the other domains. The total of 3/8 still refuses every client of a domain with a backlog, because admitted proposals cannot be revoked.

## Test

`TestBacklogOfOneClientLeavesRoomForOthersOfItsDomain`.

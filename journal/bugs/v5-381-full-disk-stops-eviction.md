# V5-381: a full disk stops eviction

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md). Partly fixed, by the third attempt. The first two lost data, and were removed.

## How it showed

Four validators with disks smaller than their hot window filled them, and three stayed down. So did one that filled its disk while it caught up.

## Cause

Eviction needs an open store and a validator that has checked the archive. A full disk prevents both. The first fix deleted without that check, [lost entries](v5-380-full-disk-deletes-last-copy.md), and was removed.

## The second fix

It is commit 7f3bb479, and began when the first partition is closed.

- With less than an eighth of the window free, ordinary eviction starts early. Its other conditions are unchanged.
- A reserve file without data is deleted after `ENOSPC`, so that the store opens. It is created again once an eighth is free.
- With less free space than the reserve's size, the ingress refuses proposals.

`TestSmallDiskEvictsBeforeItFills` and `TestFullDiskOpensAndEvictsOnlyAfterTheArchiveIsChecked` show it. Four processes with 44 MiB disks and 64 MiB windows never stopped. When another file filled all four disks under load, each stopped once, and all 2,200 proposals were decided.

**Cost.** The reserve takes a 16th of the window, at most 256 MiB. A validator that is short of space keeps less history on its disk.

## A variant of it

Without the refusal, the clients' retries used up a reserve of 4 MiB within 1.5 s of the restart, before the archive was checked. In three runs, one or more validators stayed down.

## Why it was removed

A model that tested it deleted the objects of some segments from all stores, and then let another file nearly fill each disk. All validators evicted those segments from their half-full windows, in 5 of 5 runs. Without early eviction, they rebuilt them from the windows.
The check of the archive probes only the oldest and the newest object, and a segment that is known to be missing still counted as archived until the peers' next reports. Ordinary eviction had the same fault, which is fixed as [V5-430](v5-430-eviction-trusts-unread-objects.md).

## The third fix

It restores the second, with two changes.

- Early eviction is a condition of `needsTrim`, so the reads of V5-430 precede it. It is off until the archive has set an eviction limit.
- A disk that is short of space counts like a window that is 7/8 full. So a validator whose own object store is down evicts what it has just read from `t+1+f` peers. Without that, such a validator still stayed down.

On four processes, a validator with a 36 MiB disk, a 64 MiB window and a read-only object store never stopped during 1,800 proposals, and then rebuilt its objects.
The case that had lost data lost nothing in 5 of 5 runs: all 8 deleted objects were rebuilt, all validators evicted early, and `audit` passed. The same script made the second fix lose entries.
In a variant, the other file filled all four disks completely under load. In 14 of 15 runs each validator stopped once and recovered, and `audit` passed. In one, a proposal got no decision within a minute, and a store was down; its logs were not kept. The reserve had only 2 MiB there.

The two tests above now also cover the eviction limit and a missing object store. The cost is that of the second fix.

## What is left

A validator evicts nothing while it catches up, or while too little is archived. If it uses up the reserve in that time, it stays down until the operator frees space, because the other ingresses keep sending it shards.
`scale/small-disk-fills-while-nothing-is-sealed` is the expected failure, with an outage of all object stores. A quota that `statfs` does not report starts no early eviction.

A model that tested the third fix found no loss, with lost, corrupt and read-only stores, kills and a shrink. With all four disks full, lost objects, a reserve of 2 MiB and 100 proposals/s, the log stalled in 4 of 4 runs, as it did before the fix without that load.
Each time, freeing the space restored it, and `audit` passed.

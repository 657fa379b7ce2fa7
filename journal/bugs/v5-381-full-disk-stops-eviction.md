# V5-381: a full disk stops eviction

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md). Open: two fixes lost data, and were removed.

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

## What is left

A validator with a full disk stays down until the operator frees space. `scale/small-disk-fills-before-eviction` is the expected failure.
Eviction now reads a partition's objects first, which removes the cause of the second fix's loss. That fix was not restored, because no second model could have tested the combination in this release.
A third attempt can restore it, with its early eviction as a condition of `needsTrim`, so that the same reads precede it.

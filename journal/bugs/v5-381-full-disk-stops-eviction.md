# V5-381: a full disk stops eviction

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md). Partly fixed.

## How it showed

Four validators with disks smaller than their hot window filled them, and three stayed down. So did one that filled its disk while it caught up.

## Cause

Eviction needs an open store and a validator that has checked the archive. A full disk prevents both. The first fix deleted without that check, [lost entries](v5-380-full-disk-deletes-last-copy.md), and was removed.

## Fix

All of it is in `storage/diskspace.go`, and begins when the first partition is closed.

- With less than an eighth of the window free, ordinary eviction starts early. Its other conditions are unchanged.
- A reserve file without data is deleted after `ENOSPC`, so that the store opens. It is created again once an eighth is free.
- With less free space than the reserve's size, the ingress refuses proposals.

`TestSmallDiskEvictsBeforeItFills` and `TestFullDiskOpensAndEvictsOnlyAfterTheArchiveIsChecked` show it. Four processes with 44 MiB disks and 64 MiB windows never stopped. When another file filled all four disks under load, each stopped once, and all 2,200 proposals were decided.

**Cost.** The reserve takes a 16th of the window, at most 256 MiB. A validator that is short of space keeps less history on its disk.

## A failed attempt

Without the refusal, the clients' retries used up a reserve of 4 MiB within 1.5 s of the restart, before the archive was checked. In three runs, one or more validators stayed down.

## What is left

A validator evicts nothing while it catches up, or while too little is archived. If it uses up the reserve in that time, it stays down until the operator frees space. The other ingresses keep sending it shards.
`scale/small-disk-fills-before-eviction` is the expected failure, with an outage of its object store. A catch-up filled the disk in one of five runs. A quota that `statfs` does not report starts no early eviction.

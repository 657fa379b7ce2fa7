# V5-380: a full disk deleted the last copy of entries

Found by a model that tested the fix of [V5-113](v5-113-backlog-fills-disk.md), which caused it. No release had it.

## How it showed

The object stores lost their objects while the cluster was stopped. The validators then started on disks that another file filled for 6 s. `audit` failed at index 0 for good. Without the full disks, the validators rebuilt all objects from their hot windows.

## Cause

Each manifest named the partitions that were archived. After `ENOSPC`, `FreeDiskSpace` deleted those, even if the store had never opened. That bypassed the suspension of eviction at a start, which exists because an old manifest says nothing about today's archive.

## Fix

The mechanism is removed. Only an open store deletes log segments, and only after its validator has checked the archive. The stall on a full disk is [V5-381](v5-381-full-disk-stops-eviction.md).

## Test

`TestStartOnAFullDiskDeletesNoLogSegment`.

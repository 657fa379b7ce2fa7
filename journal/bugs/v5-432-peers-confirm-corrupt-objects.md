# V5-432: peers confirmed corrupt objects, and eviction deleted the last copy

Found by a model that tested the fix of [V5-430](v5-430-eviction-trusts-unread-objects.md).

## How it showed

All four object stores replaced the objects of two segments with zeros of the same length. Each validator's own check logged the corruption.
Once the windows were 7/8 full, all validators evicted the segments nevertheless, and `audit` failed, in 5 of 5 runs. With deleted objects, it passed.

## Cause

The two ways to confirm a segment had different conditions. The own check compared the trailer, and required that the object count as held.
The peers' check accepted any byte from an ordinary read, which serves a damaged object on purpose, because its other rows are of use. Only the peers' reports excluded such an object, and they are up to 5 s old.

## Fix

The request has the new field `confirms_object`. The peer runs its own check, and confirms only an object that counts as held before and after that read. A failed check starts its rebuild.
The read of one byte and the separate recheck are deleted.

## What it does not cover

Corruption that leaves the trailer intact passes both checks until the scrub finds it. If fewer than `t+1` objects of a segment are intact then, eviction deletes the last copy. [V6-1](v6-1-eviction-trusts-trailers.md) has closed that gap.

## Test

`TestPeersDoNotConfirmObjectsWithCorruptTrailers` fails without the fix. `TestPeerDoesNotConfirmAnObjectThatItsScrubHasRejected` covers corrupt rows that are known.
`TestEvictionCheckIsPromptWithAToleratedFault` is the harmless twin.

## Cost

A peer looks up the segment's record and reads a trailer instead of one byte. A peer that is read-only, has not seen the seal, or runs an earlier release confirms nothing.

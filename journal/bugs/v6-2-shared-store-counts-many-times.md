# V6-2: one object store that all validators shared reported the maximum redundancy

Found by a model that reviewed the archive of release 0.5.

## How it showed

Sixteen processes had the same `archive.directory`. `least_redundancy` was 10, and `status` exited with 0 and no warning.
With the fix it is 0. `status` names the validators and exits with 1, and `member handover` waits.

## Cause

Redundancy counted validators, and nothing identified a store.

## Fix

Each store holds a random ID, which its validators report in `Holdings` and in their status. `genesis.ObjectStoreIDs.CountTolerableLosses` is the one count behind eviction, the peers' confirmation, the handover and `least_redundancy`.
It removes the largest groups first. Eviction needs it to be at least `f`, because each liar can erase the store that it uses.

| Option | Result |
|---|---|
| Compare paths and URLs | Rejected. `/var/lib/declog` or `localhost:9000` on two hosts are two stores, and two mounts can be one |
| One shard for each store | Rejected. It gives -5 for this cluster, and `status` would report readable history as lost |
| Register IDs and failure domains in the ledger | Not built. Each move of a store would need a governance action, and the entry would stay true after a wrong mount |
| Write the ID at the root of the bucket, above the prefix | Not built. Credentials are often limited to the prefix |
| A token for each validator and start, which tells a copy from a shared store | Not built. It needs listings and agreement on a representative. A copied ID only understates, and the warning says which object to delete |
| Refuse to start on a shared store | Rejected. An upgrade would stop the cluster at once, and a liar could claim any ID |

A liar that reports another's ID joins that group, which subtracts no more than withholding its own shard.
A bucket has no conditional write, so validators that create the ID together disagree until their next read, 5 s later.

## What failed

- The first check of a membership change also blocked a change of parameters, which the reproduction needs. It would have blocked a key rotation too. It now applies only if a validator departs.
- A bad sector under `store-id` kept all objects from counting for good. `TestEachKindOfFileSurvivesEachFault` found that, and a read fault now replaces the ID.

## V6-94: a replaced ID counted a shared store twice

A model that [tested the fix](../measurements/checks-of-the-fixes-0.6.md) deleted `store-id` in a store that three of four validators shared, as the warning advises for a copy. Two seconds later all reported a `least_redundancy` of 1 instead of 0, because only some had read the new ID.
A validator that gives up an ID which a peer reports now has none for 10 s. All 26 samples of the same run then had 0, and `TestSharedObjectStoreNeverCountsTwiceWhileItsIDIsReplaced` fails without the wait.

| Option | Result |
|---|---|
| Write the remembered ID again | Rejected. A copy could never get its own |
| Report the old ID for some time | Rejected. The validators would still switch at different times |
| Let each reader treat the new ID as the old one for some time | Not built. `status` and the handover keep no state |

A copy now counts 10 s later, and `TestCopyOfAnObjectStoreCountsOnceItsIDIsRemoved` checks both times.

A validator that starts has no old ID to give up. So two that started around a replacement, or that both created the ID after an upgrade, reported different IDs for one store for 5 s.
A validator now also withholds its first ID for 10 s if its store has an object with the owner suffix of another member, such as a watermark. That costs one listing at each start.
An unconditional wait was rejected, because it would suspend eviction after every restart. `TestSharedObjectStoreNeverCountsTwiceIfValidatorsStartWithDifferentIDs` fails without the wait.
Our first version of that test passed without it: it read `least_redundancy`, which is absent for 10 s after a start.

## What it does not cover

Directories of one disk, and prefixes of one bucket, count as separate stores. Local clusters rely on that. With `f` = 0, eviction goes on into a shared store, and `status` only warns.

## Cost

One small read every 5 s, and 34 bytes in each report.

## Tests

`storeid_test.go` in the archive, `TestChangeAndHandoverCountASharedObjectStoreOnce`, and `TestTolerableStoreLossesMatchAnExhaustiveSearch`, which tries each set of lost stores for 2,000 random committees.

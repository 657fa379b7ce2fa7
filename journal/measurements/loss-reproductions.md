# Three reproductions of loss that did not pass at 658a0ecf

Three scripts for fixed bugs did not pass in one run on release 0.3. Each starts four validators as processes. They were run again during the work on 0.4, on four shared cores.
Each variant ran once unless stated. **None showed a loss, or a redundancy above the true one after the 10 s that the probe of an object store takes.** The product was not changed.

The first two scripts assume that a segment with fewer than `t+1` objects cannot be rebuilt. Validators have since learned to rebuild it from their hot windows.
So each got two variants. One compares the rebuilt objects with the originals. The other restores the script's precondition and keeps its assertions:
it makes each damaged object a mount point, so that the rename of its replacement fails.

## scrubbed-corruption-is-not-counted

It truncates one segment's object in three stores, expects a `least_redundancy` of -1, and audits the log after enough load for eviction.

| Variant | `least_redundancy` after 11 s | Eviction | Audit |
|---|---|---|---|
| Unchanged: fails | 2 | Yes | Passes |
| With the comparison | 2, and all three objects equal the originals | Yes | Passes |
| Objects cannot be replaced | -1 at all four validators | None | Passes |

The script's expectation was outdated, and 2 was the true value.

## restart-evicts-unarchived-history

It deletes all objects of three stores, fills the hot windows, restarts each validator in turn, and reads an early entry in full.

| Variant | Result |
|---|---|
| Unchanged: setup fails | The four validators never reported a negative redundancy at the same time |
| With the comparison | The status showed the loss within 7 s, and all 33 objects equalled the originals after 9 s. After eviction and the restarts, the entry verified in full |
| Objects are truncated and cannot be replaced, two runs | The windows filled, nothing was evicted before or after the restarts, and the entry verified in full. The second run also followed `least_redundancy` after the restarts: it was absent or -2 at first, and then -1 |

The run on the release ended with a timeout instead. That was not reproduced. The script's loop that awaits a full window has no timeout,
so it probably saw a negative value just before the rebuild, after which eviction kept the windows from filling.

## restart-drops-committed-blocks

It orders 21,000 changes of 16 KiB without a snapshot, kills all validators, and reads the last committed entry after the restart ([N5](../bugs/consensus.md#n5-restart-drops-committed-blocks)).

| Binary | Verified commits before the kill | Read of the last one |
|---|---|---|
| Release 0.3 | 464 | Succeeded after 7 s |
| 0.4 in progress | 464 | Succeeded after 20 s |

The unchanged script passed on both, so its setup failure was not reproduced. The two times are not comparable, because another cluster shared the cores during the second.
The setup needs 175 proposals/s for 120 s and about 9 GB of memory, so the likely cause is contention with the scripts that ran beside it.

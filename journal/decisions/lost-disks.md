# Lost disks, unreadable archives and full windows

## A second history

With all data directories erased, or all restored from a copy, a cluster began again under the same log ID. Two receipts for index 0
verified, and a rationale object was overwritten. Start-up recovery asks a quorum, and a quorum that has forgotten looks like a new log.

| Option | Why not, or why |
|---|---|
| Continue from the archive | It lacks the unsealed tail, for which clients hold receipts. Continuing gives those indexes to other entries, which is the fork |
| Refuse if the archive has segments | Misses a log without a sealed segment, a copy younger than the last seal, and the default archive inside the data directory |
| An explicit step that creates the log | Catches erased disks but no restored ones, and an operator who sees a refusal repeats the step |
| A synchronous write to the object store before each receipt | Exact, but adds an object store's latency and outages to every commit |
| **A watermark, written in the background beside the key and in the object store** | No validator starts without its key, so that location outlives the data. It costs at most four small synced writes a second, off the loop, and none while idle |

The check is on the certified height that recovery merges, not on the replica's own disk. Within the fault model a quorum has synced the certificate of every finalized
block, so it never delays a start. Beyond it, the same wait lets old copies catch up from one current validator.

An unreadable object store was the hard case. Going on without it would keep restarts independent of the store, but whole machines restored while it is down would fork.
Waiting always would stop rolling restarts during its outage. So a validator waits unless more than `t` peers have passed the check.

A refused backup would be useless, so `--read-only` serves it. That is off by default, because a validator that is merely behind must catch up before it answers.
A watermark with a wrong checksum first counted as absent, so corrupt copies admitted an old backup. It now counts as unreadable, and is replaced once peers have vouched.

## Reading the archive without disks

Segments hold blocks without their certificates, because those differ between validators. So the object stores had every entry, and no signature to verify one.

| Option | Why not, or why |
|---|---|
| Put a certificate into each segment | All validators would have to agree on one set of signatures |
| Upload ledger snapshots, and start read-only validators from them | Needs the keys and a quorum of machines, and uploads megabytes per segment |
| Have the surviving keys sign the archive's end | A new signature on a checkpoint that no block had |
| **An anchor beside the segments** | Each validator uploads its own certificate, the tree nodes to the right of the segment, the catalog, the epoch proofs and the redactions. It costs one small upload per segment |

A lying store could offer a short or malformed catalog, so `f+1` stores must have the same one. The same holds for a redaction.

## Reads that fail with 403

The keeper knew two results of a read, intact and lost, and ignored the rest. Now any other error counts the objects as missing. Three parts were needed:

- Reading each upload back stops sealing, but not the deletion of what was sealed before the fault.
- A validator's own failed probe stops its eviction, but only until the window is overfull, when it relies on the others.
- So eviction also needs reports of `t+1+f` holders. A quorum was the first idea; with 21 validators down, one more rebuild would then have stopped admission.

The read-back at first made a failed disk rebuild its objects 15 times in 10 minutes instead of 4. An object that cannot be read back is now left to the sweep, which only reads.

## A full window on an idle log

Snapshots and segments were paced by blocks, and a full window makes blocks rare: 4,096 idle blocks take 13.6 minutes. Ending segments by time would need one per 30 s,
or 2,880 a day instead of 105, and a search reads each one's filters. Instead, validators with a full window ask in their ballots, and more than `f` requests end the segment and cause a snapshot.

## A full disk

Pebble creates a log file even with its log disabled. `Open` flushes an empty memtable for it, and retries a failed flush without end. Deleting the empty files first removes the flush.
The test fails every write from the n-th on, for each n; before the fix it hung.

## One slow decision filled the window

Two soaks stalled in their fifth minute, and the first guess was a window below the sizing rule. A third, of 4 validators at 200/s with 512 MiB, sampled the status every 10 s.
The window held 280 s of load, and the idempotency window was 30 s. But the first partition, which closed after 36 s, was evicted with an end at index 38,340, or 190 s.
A partition was settled only when every attempt that might have a shard in it was decided, and the next settlement began only then. So a slow decision delayed
eviction by up to twice the decision deadline. Admission stopped for 40 s, and the p99 reached 81 s.

Now each partition has its own timer, and the shards of attempts that are still pending then are copied to the open partition. With slow judges that copies about 1 KB per pending proposal and partition.

A window also had to hold all writes of the idempotency window, or admission stopped for the rest of that hour. By computation, the default of 64 GiB reached that at about 6,500 decisions/s.
But a retry needs only two keys of its entry, and keys and slots are 200 of its 2,440 bytes. So a sealed partition now loses its log segments first, and a retry is told from a conflict by the keys alone.
A validator that must rebuild those keys reads the entries from the archive.

Afterwards, 4 validators ran 200/s for 15 minutes with gates, 10 readers and 2 followers, a window of 400 MB, an idempotency window of 180 s and a retention of 200 s. Nothing was refused for overload, and no read failed.
An entry cost 7.3 and 7.4 CPU-ms in the two minutes before the first eviction, and 6.4 to 7.5 in the later ones. Other tests shared the machine, so the p99 varied from 225 to 1,782 ms by minute.
Resident memory rose from 636 to about 800 MB after the third minute. The live heap was 81, 92 and 82 MB in three samples, of which the last followed the load; its growing parts were the item cache and the table of recent records, which are bounded.

# Membership changes

## Problem

No machine or key lasts three years. Validator indexes were built into bitmaps, shard indexes, quotas, clocks, connections and the data
directory's identity, and a client trusted only the keys in genesis.

## Where the change happens

| Option | Verdict |
|---|---|
| Swap the committee inside a running replica | Every table that is indexed by validator would need a reset, and each later feature would have to remember it. Not built |
| Restart only the replica and the transport | The API server, the judge and the agents' TLS also hold the key and the index. Not built |
| Restart the whole node inside its process | Chosen. Start-up is the best-tested path, and dropping the clients' connections makes them check the new keys |

The new epoch always starts from a saved snapshot, also on a validator that continues. So there is one path for continuing, restarting and joining.

With 7 validators, 100 proposals/s and four changes in a row, on a shared 32-core VM:

| | Longest gap between commits | Commit p99 |
|---|---|---|
| First version | 2,533 ms | 2,844 ms (30 s run) |
| API shutdown limited to 100 ms instead of 1 s | 848 ms | 1,145 ms (20 s run) |

One run each. I had expected the snapshot or the reopening of the store to dominate; reopening took under 20 ms. The logs showed 1.0 s between the end
of the peer connections and the next start, which was the graceful shutdown of HTTP/2. In the worst gap a joining node, itself delayed by that, was
also the first leader. About 235 ms of what remains is the retransmission of the first recovery request, which leaves before any connection is up.

## The end of an epoch

- **The entry is appended after the drain,** not when the action is ordered. Otherwise a configuration would be installed but not in force, and a
  suspension during the drain would have two candidate sets of operators.
- **The drain needs its own limit.** A proposal's deadline stops while the threshold is out of reach, which is exactly when dead validators must be
  replaced. Deciding the rest "past the deadline" could commit without a slow lineage's dissent, so they escalate with their own reason.
- **Blocks after the last one are never finalized.** My first plan finalized and ignored them. But a term change can finalize such blocks before any
  carries the last checkpoint, the store must not keep them, and a lagging voter that is needed for the proof could then not fetch them.
- **Votes wait for the last snapshot.** Otherwise a power loss of all could leave a proof whose starting state nobody has saved.
- **The origin's checkpoint loses its `epoch_end`** in the new epoch. Rounds 1 and 2 repeat their parent's checkpoint, and would look like another end.

## Shards

| Option | Verdict |
|---|---|
| Encode old data again for each committee | Rewrites up to 8.8 PB, and changes roots that entries name |
| A validator keeps several shards when the committee shrinks | No limit on shrinking, but the store, the segments and the protocol all assume one shard per root |
| Validator `i` keeps shard `i mod N` | Chosen. Growth keeps the tolerance `t`, which a test checks exhaustively for small sizes. Shrinking is refused below about half |

The limits do not count on departing validators, because a dead disk or a stolen key is the usual reason for a change. They still serve shards,
since a copy moves one shard and a rebuild 22.

## Proofs in certificates

A proof has 10.6 kB with 64 validators, so a receipt grows from 4.2 kB to 90 kB after eight epochs. Sending that with each of 2,000 receipts a second
was not acceptable, and leaving it out would break offline verification for plain HTTP clients. So the server attaches the proofs unless the request says
that the client has them, and the Go client attaches its own copies. Operators' signatures alone would make shorter proofs, but they do not show that the
log accepted a change.

## Failures in testing

- The simulator found that a joining validator, before its snapshot, refused a registered client with a final error. `Prepare` now checks for a view first.
- One random seed failed because of its script: a clock that had jumped stayed wrong, and the next change let a second one jump with `t` = 1.
  The script now corrects that clock between changes.
- Trying the documented steps showed that a real judge could not be calibrated before its votes count: `judge collect` skipped quarantined validators.

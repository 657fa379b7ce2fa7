# Pinned checkpoints

## Problem

Validators that are rolled back with all their files (P2), and a quorum of an ended epoch's keys (N3), are in a state from which a correct log must continue. No rule of theirs can prevent the second history.
Only `audit --receipt` noticed it. On real processes, a gate passed the same change twice, once in each history.
A returning validator could also replace the first history, of which it might hold the only copy, by a snapshot of the second (MD4).

## Decision

- A client keeps its largest checkpoint. One interceptor compares every answer with it, so no call can forget that.
- A failed proof counts as that validator's claim, like `not_found`. So a liar causes only a failover, and `f+1` validators end the call. A shorter history has no proof of any kind, so it needs this count anyway.
- The pin is replaced by compare-and-swap under a file lock. The proof is fetched without the lock, and again if another process has moved the pin.
- A gate also links the certificates that it is given to the pin. That detects a receipt from a lost tail even on a host that had no pin before.
- A validator installs a snapshot only after a peer has proved that it extends its own log. The answer includes the root of the prefix, so one answer can also prove a fork. The validator then exits and keeps its data.

## Options

| Option | Result |
|---|---|
| Use the proof of `ReadLog` | My first guess. It needs the reader role, which gates lack, and proves only to the validator's latest checkpoint, not to that of a receipt |
| Hold the lock during the request | One silent validator would stop every gate of the host |
| Send the pin in a header, and let validators refuse | No round trip, but no proof: a lying validator of the second history passes |
| Accept a smaller checkpoint as stale | Accepts every second history until it has outgrown the pin |
| External witnesses | They would protect clients without a pin too, but need another service. Not built |

## Cost

Four validator processes and the client shared three CPUs. Four callers each submitted and claimed 25 changes; the three clients alternated, three times. Medians in ms:

| Client | `Submit` | `ClaimChanges` | Sum |
|---|---|---|---|
| No pin | 103, 102, 103 | 67, 81, 78 | 170, 183, 181 |
| `client.Open` | 96, 99, 97 | 90, 87, 88 | 186, 186, 186 |
| With `PinSubmissions`, as the CLI | 102, 102, 103 | 85, 83, 82 | 187, 185, 186 |

Both calls wait for blocks, so time moves between them, and only the sum compares: 2 to 17 ms more. By default, `Submit` makes no further request and no write.

Availability: a proof from an old pin, or from the log of a validator that was away for longer than the hot window, needs the archive. While the object stores are unreadable, that gate or validator waits.
A pinned client also refuses a backup that is older than its pin.

## What an independent test found

- A holder of the first history that returned in a later epoch joined the second one, and lost the only copy of a confirmed entry. It had compared only its stored snapshot, because it replays no block of an earlier epoch.
  It now takes the largest checkpoint among the certificates of those blocks. The stored voting state alone would not do, because the later epoch overwrites it.
- A client that replaced or revoked its own key got `permission denied` although the action took effect, because the request for the proof followed it. For such an action the comparison now comes first.
- `declog successor --config` timed out if the lost entries held a membership change, because the client refused a configuration of an earlier epoch.
- A pin older than retention made each call wait for its timeout. The hashes of the proof are deleted, so nothing tells the true history from a second one. Replacing the pin silently would accept both, so the call is refused at once, with the remedy.

## Not covered

- A client without a pin accepts either history, and so do offline commands and the JavaScript client.
- A validator needs no proof if retention has deleted all of its entries, because their hashes are gone, or if its stored log of an earlier epoch is unreadable.
  The proof does not cover blocks that it finalizes between the request and the installation.
- Validators before version 4 lack the procedure, so the first pin is a checkpoint of version 4.

## Old validators

The client used to imitate the read barrier at a validator of version 2, by asking for an entry that cannot exist. Version 1 passed that test while stale (OD6), and a read-only version 2 never did (RA3).
Both now get `ErrOldValidator` for an answer without a proof. Users of those releases lose searches between the upgrade of their clients and that of their validators.

## Size

Without tests and generated code, 539 lines were added and 41 removed.

## Later change

Release 0.5 pins in every client and for every submission, and removes `PinSubmissions`. See [L1](../bugs/l1-clients-without-a-pin.md).

Since release 0.6, [a receipt carries its proof](receipts-with-proofs.md), and [one check of the versions](client-versions.md) replaces the rules for old validators.

# The bound of a retry's search

## Problem

A late retry must find its first decision in the archive, and a new proposal must not need the archive. Version 3 let the client sign `undecided_at_ms`, a time from which validators searched.
That time was outside the proposal ID, so two attempts of one proposal could have different bounds. Two expected failures showed second decisions:

- P3: a client signed a later time for its retry.
- HA1: a lying ingress omitted a postdated time, or a correction of ledger time came between the checks and the admission. A rule on the expiry covered that only for lifetimes of up to half of the idempotency window.

## Decision

1. The bound is the later of the newest attestation and the time in a key of the form `declog-time:UNIX_MS:SUFFIX`. The proposal ID covers both.
2. The ingress writes it into `Attempt.undecided_at_ms`, and each checker computes it again.
3. From version 4 on, the ledger ignores an attempt whose bound is over half a window after ledger time.

An entry needs an attempt that an honest checker has confirmed, so its admission lies in the range that every retry searches. A correction after the admission records the key, as before.

## Options

| Option | Result |
|---|---|
| Ignore the client's time, and add nothing | Tried in version 3: over 5,000 outstanding jobs on a simulated validator, because its clients use old evidence. With timed keys, the same scenarios pass |
| Cap the signature lifetime at half of the window | Not built. Clients sign for half of the lifetime, which would then be exactly the limit where both are equal, so each client would need the cap too. The rules on the expiry would stay |
| Widen the search by the lifetime | Not built. If the lifetime equals the window, every proposal needs a search |
| A time field in `Proposal` | Not built. It changes a certified format and both verifiers, for the same invariant |
| The prefix `t:`, trusted only for times after the upgrade | Wrong: an older key can hold a future time, such as that of a scheduled change. A prefix with the product's name does not occur by accident |
| Add `CreatedAt` to the key when `IsUniqueToCreatedAt` is set | Wrong: a retry across the upgrade would be another proposal |
| The ledger enforces the bound | Chosen. It replaces the rules on the expiry in the ingress, the checkers and both clients |

The Go client's own search is deleted: validators cannot use its result, so it only added `f+1` searches.
It did let a search outlast the evidence timeout. So each validator now remembers, for 4,096 proposals, how far it has searched, and a retry resumes there.

## Cost

- An attempt has 7 more bytes, or 66 fewer if it had the second signature. No round is added.
- A new proposal with neither a recent attestation nor a timed key is searched for by the ingress and every checker, from its newest attestation on. That time was not measured on a large archive.
  While the archive is unreadable, it gets `unavailable` with the remedy (K5x).

## Entries of earlier releases

Release 0.2 admitted postdated attestations, and 0.3 postdated timed keys. On four processes with a window of 10 s, 0.3 decided a key that was about 45 s ahead as entry 4, and the retry after the upgrade became entry 287.

The search now ignores the bound for the entries before the first block of version 4, unless the proposal proves that it cannot be among them:

1. An attestation has `depends_on` or `single_use`. Those change the signed message, so every earlier release found the signature invalid.
2. An attestation is recent, and all old blocks have version 3, whose checkers refused a postdated one. That holds for lifetimes of up to half of the window.

| Option | Result |
|---|---|
| Search the old entries for every proposal | Not built. Every upgraded log would need its archive for each decision, until retention ends |
| Scan the old entries once for postdated ones | Not built. An entry has its key but not its attestations, so the scan would restore every bundle |
| A form of timed key that 0.3 refuses | Not built. 0.3 refuses only by length, and clients are upgraded before validators |
| A mark that the client adds to each proposal | Wrong: a retry across the upgrade would be another proposal |
| Search unless one of the two proofs applies | Chosen. The ledger already had both heights, so no format changes |

A log that began with 0.4 pays one atomic load per check, and one that began with 0.3 nothing more for recently attested proposals.
Other proposals of an upgraded log, such as those with only a timed key, cost a lookup in the archive at the ingress and at each checker, and get `unavailable` while it is unreadable. That time was not measured.

## Not solved

- HA2 stays. After a long clock error, a proposal with today's bound may have been decided under a future date, and its key evicted. A timed key does not rule that out. The result is a delay, never a second decision.

## Size

Without tests and generated code, 180 lines were added and 260 removed.

# Ledger: ballots, timeouts and snapshots

## Problem

Every replica applies 128,000 votes and as many storage acknowledgements per second at peak. All work of one validator for one
decision has to fit in about 100 us. The goals for the ledger were 60 ns per vote (4 us per decision), 8 us per decision for everything
else, and a snapshot in 1 to 2 ms. The first two were missed, and the third holds only with fast judges.

All figures come from `BenchmarkSteadyLoad` on a 32-core AMD EPYC VM at load averages of 20 to 60. Unchanged code varied by a factor
of up to 2 between runs, so the versions ran alternately, three times each, and are compared as ratios to the stateless checks of the same run, whose
code did not change and which took 7 to 14 us. `docs/internals/ledger.md` has the current absolute figures.

## Applying votes

Statements have a hand-specified encoding, decoded into reused buffers without pointers. An endorsement of three obligations
takes 8 bytes plus its share of the location table. A protobuf message per vote was not built: it would allocate at least four objects per vote.

| Version | Statements, fast judges | Statements, slow judges | Evaluation and entry, slow judges |
|---|---|---|---|
| Linear scan of the citation table; shortcut inside the evaluation | 1.74 to 1.78 | 5.4 to 5.8 | 3.6 to 3.8 |
| One-byte tags searched with `bytes.IndexByte`, hashed per citation; endorsements below the threshold do not mark the proposal | 1.69 to 1.74 | 5.6 to 6.3 | 1.7 to 1.9 |
| Tags hashed once per entry of the ballot's location table (chosen) | 1.49 to 1.60 | 5.7 to 6.1 | 1.8 to 1.9 |

- Tags alone gained almost nothing: the profile showed 1.6 us per proposal in the hash, about what the scan had cost in excess.
  Moving the hash into the decoder gained 12%.
- Not marking the proposal halved the last column. Tags do not touch that stage. The old shortcut still had to load each
  marked proposal again and sum its weights, and did not apply once one validator had rejected.
- With slow judges neither change helped the statements. 8,100 pending proposals do not fit in the cache, and the profile
  is dominated by first accesses to the attempt, the proposal and the three slices of its table. One allocation per proposal, or staging
  a ballot's loads so that the misses overlap, is the next thing to try.
- Hashing the attempt IDs costs about 1.4 us per proposal, a third of the whole goal for votes. It is what lets a validator vote on
  a block that is not final yet.

## Snapshots

The duplicate window alone is 3.9 MB, which takes about 3 ms to hash at the machine's SHA-256 rate. So the windows and the position table are
append-only byte buckets that are their own snapshot parts, hashed when they are sealed. A snapshot encodes only the pending proposals
and hashes the newest buckets: 0.4 to 0.9 ms with 80 pending.

With 8,100 pending it took 41 to 91 ms. The guess was that one message per citation row dominated. Encoding the rows as three columns gave
ratios of 4.9 to 6.2 against 5.1 to 6.4 (ms per us of the reference), which is within the noise, and was removed. The profile is flat across
building, sizing and marshaling. Caching each proposal's bytes was not tried: with slow judges nearly every pending proposal changes
between two snapshots.

Keys are truncated to 16 bytes. A collision with another client's key needs a second preimage. A window of 243,000 keys takes 14.7 MiB
with its map, and 0.8 us per key for lookup, insertion and expiry.

## Rules that counterexamples changed

These came from reasoning about attacks, and each has a test.

| First idea | Counterexample | Rule now |
|---|---|---|
| Votes vanish with a dropped attempt, and a dissent counts toward the cooldown | A faulty ingress replays one signature without shards until a stray rejection has used up the change | A proposal with a dissent stays dormant with its votes, so one signature counts once |
| All votes survive a drop | Unbounded by anything that judges do, and overlapping retries keep endorsements of stale attestations alive | Only a dissent survives, and only until the earliest expiry. Dropping the rest gives a client nothing that a new key would not |
| Only a valid rejection is a dissent | Rejections with distinct citations are never confirmed on an unavailable attempt, so the client reads them and retries | More than `f` rejections are a dissent too |
| An attempt belongs to its first ingress | A faulty ingress orders the same attempt first, then replaces it | An attempt has a set of ingresses |
| A newer attempt always replaces the older | The ingress aborts an available vote; a leader replays an old ballot | The first available attempt stays, and an earlier expiry replaces nothing |
| Outstanding means responsive by ledger time | After an outage time jumps, the slow lineage looks unresponsive for a block, and the commit does not wait for it | The outstanding set uses the steady clock |
| Ask for confirmations only if they would decide | Unconfirmed rejections stop counting at the judge timeout, and late endorsements then commit | Also ask if the rejections would rule out a commit |
| Keep a block's IDs while any attempt is pending | One pending attempt pins 1.5 MB of garbage IDs per block | The table is capped, and pending positions have their own map |

## Admission of attempts in detail

A proposal can have several attempts, one for each retry. Storage acknowledgements and checks belong to an attempt, and votes to the proposal.
Every decision needs an available attempt, and its entry names the first one.

The ledger ignores an attempt if:

- it is malformed, or its client lacks the permission or is [throttled](../../docs/operations/drift.md#throttling);
- it names a configuration that is not in force;
- its idempotency key was decided within `max_proposal_lifetime_ms`, or belongs to another undecided proposal;
- its expiry has passed, or is more than `max_proposal_lifetime_ms` ahead; or
- its ingress already has `max_pending_per_ingress` attempts.

A new attempt replaces an unavailable one of the same ingress. If the proposal is unavailable and has expired, or the configuration has changed, a retry discards the earlier votes.

When the ledger forgets a key, every signature that existed at its decision has expired. Checkers also look the key up in their log,
so not even a faulty ingress can have it decided twice within the [idempotency window](../../docs/operations/archive.md#configuration).

## The parts of a snapshot

A snapshot is the ledger's whole state as a list of parts of at most 4 MiB. All replicas produce the same bytes. The digest of
part 0 is the checkpoint's `snapshot_digest`.

| Parts | Content |
|---|---|
| 0 | `enc(SnapshotIndex)`, with the digests of all other parts |
| The next `state_part_count` | `enc(SnapshotState)`, cut at 4 MiB and, from version 2 on, after every 2,048 proposals |
| One per element of `key_buckets` | The first 16 bytes of each decided idempotency key's digest |
| One per element of `cooldown_buckets` | The first 16 bytes of a change's digest, once per dissent or canary |
| One per element of `position_buckets` | For each block with attempts: `u64(height) \|\| u32(count) \|\|` its attempt IDs |
| One per element of `resolution_buckets` | The first 16 bytes of the action key of each resolution and label, and of `H("harmful-key", u64(entry_index))` for a harmful label, or `"valid-key"` for the other label on an entry of version 1 |
| One per element of `cooldown_summaries` | In ascending order, the first 4 bytes of the records that have left `cooldown_buckets` early |
| Two per page of `authorization_buckets` | For 65,536 entries: `u64(page number)`, then per authorization a 16-bit offset and a 24-bit number in `authorizations.groups`; and a bitmap of the claimed entries, lowest bit first |

A table's newest bucket takes records until it has 256 KiB or its time span has passed: 1 s for positions, otherwise 1/64 of the
window plus 1 ms. Older buckets never change, so consecutive snapshots share them.

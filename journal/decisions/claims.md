# Claims

## Problem

A certificate passed the gate any number of times for an hour. After a rule and its removal were committed, the rule's
certificate still passed, also after a harmful label, a suspension of the domain and the revocation of its client. The gate was
offline, so it could know none of that.

The ledger must therefore decide for each claim: is this index an authorization, may this client claim it, has it been claimed
or withdrawn? At 2,000 commits/s an hour holds 7.2 million authorizations among 21.6 million entries, counting a claim and a result for each.

## State

Sizes are computed, except for the last row.

| Option | State for an hour | Verdict |
|---|---|---|
| The claim carries receipts, as a resolution does | One key per claim | 43 signatures per checkpoint on every validator, and several KB per change. A plan does not fit in a ballot |
| The duplicate window, with 16 bytes of key and 8 of holder | 173 MB, and a map of about 470 MB that each rollback rebuilds | Too large |
| One bit per entry | 2.7 MB | Any proposer can use up another's authorizations, even future ones |
| The claim states proposer and domain, the gate compares them with the certificate, and they are part of the key | From 29 MB | The first choice, because it needs nothing from format version 1. But a client can claim indexes that it does not own under its own name, so it sets the size of the state |
| 5 bytes per authorization, and one bit per entry | 39 MB, measured | Chosen. No client can enlarge it except by commits |

The 5 bytes are an offset and the number of a group, which holds the client, the domain and the accepted attestors. A withdrawal marks
groups, so it costs time in proportion to the active clients, not to the commits. Pages of 65,536 entries are snapshot parts that are searched in place, and copied on
the first write after a snapshot. The claim bits are a separate part, so claims that are spread over the whole hour rehash 2.7 MB instead of 39.

The ledger uses the holder only to check results, as the [review](../measurements/promise-review.md) describes. A retry gets a fresh entry that says "already claimed, and not withdrawn", and
the client then fetches the receipt of its own grant by an ID that omits the nonce. Returning that receipt alone would be cheaper,
but a lying validator could return it after a withdrawal.

Denials are entries too. One validator then cannot block a gate by inventing a denial, and auditors see attempted reuse.

## Cost

`go test ./internal/protocol/ledger -run '^$' -bench Claims -benchtime 100x -count 3 -cpu 2`, on a shared AMD EPYC VM of 32 cores with a load average of about 30.
The state is that of an hour, a block has 100 claims of one change each, and the claims are spread over all pages.

| Per validator | Three runs |
|---|---|
| Decode and verify a claim, off the loop | 30, 37, 40 us |
| Decide it and append its entry, on the loop | 7.9, 8.0, 8.4 us |
| A snapshot after all bitmaps have changed | 3.3, 3.8, 3.9 ms |

That is 2.4 to 3.1 CPU-ms per claim on 64 validators, without storage, archive and API. Four fifths are decoding and the signature, which every validator must verify, or a lying
ingress could use up any authorization. Checks by `f+1` validators, as for attempts, would save most of that for one more round; it was not built.
A plan has one signature, whatever its size.

A profile of `bench --validators 8 --rate 300 --duration 5s --workload small --gates`, one run on a loaded machine, gave per claim 61 us on each validator
for decoding and the signature, 21 us on its loop, 220 us in the ingress's handler and 200 us for the gate's checks of the decision.
Those checks verified the proposer's signature twice, and now do so once; that gain was not timed.

## Wrong guesses

- The first limit was 16,384 changes. The API's bound on JSON tokens refused such a claim, so it is 10,000.
- `Ballot.claims` first had field number 40. The canonical reader knows only one-byte tags, and skipped each such ballot as malformed.
- The simulator showed that a new member, before its first snapshot, knows no clients. It refused a valid claim with a final error, and now answers `unavailable`.

## Entries of format version 1

Their snapshots have no clients or domains of past commits.

| Option | Verdict |
|---|---|
| One group for all of them, which every withdrawal hits | Built first. Any proposer could claim such an entry, also one that an offline gate had already passed |
| Read their clients from the log | A validator that starts from a snapshot lacks those entries, and their use is still unknown |
| None can be claimed | Chosen. It costs one resubmission for each change that was committed but not applied at the upgrade |

A version 1 snapshot records that an entry has a label, but not which. Either one therefore withdraws a later approval.

## Growth during the first day

The simulator's bound on idle state failed with 21 KB of growth for 1,000 requests, against 16 KB. The archive catalog accounted for 1.9 KB per round and copy,
which is logarithmic in history. The rest were authorization pages: 5 bytes per commit, in the ledger and in two snapshots. There were two causes.

Pages aged by the minimum time to which a correction can return. That time trails the steady clock by up to a day, so it stands still during a log's first day.
Nothing was pruned then: 860 MB at 2,000 commits/s (computed), against 36 MB for one execution window. The unit test missed it because it never advanced the steady clock.
Pages now age by the steady clock itself, as they already did from the second day on.

Only full pages were pruned, so an idle log kept its last one. It now expires too. The first retained index still never decreases, so no claim can be repeated.

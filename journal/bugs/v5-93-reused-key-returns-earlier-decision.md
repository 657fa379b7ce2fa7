# V5-93: a lookup by a reused key returned the earlier decision

Two models found it, one that checked a record of requests and one that tested retention.

## How it showed

After three validators had evicted a key, a second proposal with it was refused. The fourth validator, which had a new disk, still answered the key with the first commit.
While such a second proposal was pending, `get --idempotency-key` exited with 0 and the first commit.

## Cause

Validators evict a key at different times, and the store's index returns its first use. No lookup by key considered pending proposals.

## Fix

- A hit within half of the idempotency window is the only use, because no validator has evicted it. For an older hit, or one before a correction of ledger time, the validator passes a read barrier. It then answers `not_found` if the key is pending, and otherwise searches the later entries.
- A search by client and key answers `unavailable` instead of a match while the key is pending. A key counts as pending once more than `f` validators have checked the proposal.
- The Go client confirms an old hit by a search at `f+1` validators, because a liar can return the earlier receipt.

The review proposed a further index key with the inverted entry index. That costs a write for every entry and leaves stored indexes wrong, whereas the search costs only lookups of old keys.

## Tests

`TestEachLookupEqualsAScanOfTheLog` and `TestLiarCannotAnswerAReusedKeyWithItsEarlierDecision`. The scripts are `record/reused-key-returns-earlier-decision` and `retention/get-by-key-returns-earlier-proposal`.

## Cost

A lookup of a key older than half of the window needs a quorum, a barrier and a search.

# V5-49: a retry committed again once retention had deleted its decision

A model that tested retention found it.

## How it showed

With a retention of 20 s, a proposal with a timed key committed. After its entry was deleted, the same file committed again at a later index.

## Cause

The search for an earlier decision skips what retention has deleted, and its empty result counted as proof that there was none.

## Fix

An empty search now ends with a comparison. If it began at or before the time of the oldest retained entry, the ingress answers `invalid_argument` with the cause, and a checker does not confirm the attempt.
The comparison comes last, because the decision may be among the retained entries although the search begins before them. A bound within half an idempotency window always passes, so a future-dated oldest entry cannot refuse new proposals.

## What stays

A proposal with neither a timed key nor an attestation has the bound 0, and is decided again after its entry is deleted. Its new submission and its retry are the same bytes, and a log with and without the deleted entry is in the same state. Two designs remain:

- Refuse all of them from the first deletion on. That is one condition less in `checkRetention`. It stops each client that sends unattested evidence under a default key on the day of the first deletion, for good, which was judged worse than a second judgment after the retention period.
- Keep a digest of each such proposal forever, in replicated state. That grows without a bound, and keeps a trace of what retention must delete.

Neither was built. The last check of the test below is expected to fail.

## Test

`TestRetryWhoseDecisionRetentionHasDeletedIsRefused`, for the ingress and a checker, with a retained bound as the twin. The script is `retention/retry-after-retention-commits-twice`.

## Cost

A new proposal whose key and attestations are all older than the oldest retained entry is refused. Each search for an old bound reads that entry once.

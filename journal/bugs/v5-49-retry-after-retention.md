# V5-49: a retry committed again once retention had deleted its decision

A model that tested retention found it.

## How it showed

With a retention of 20 s, a proposal with a timed key committed. After its entry was deleted, the same file committed again at a later index.

## Cause

The search for an earlier decision skips what retention has deleted, and its empty result counted as proof that there was none.

## Fix

An empty search now ends with a comparison. If it began at or before the time of the oldest retained entry, the ingress answers `invalid_argument` with the cause, and a checker does not confirm the attempt.
The comparison comes last, because the decision may be among the retained entries although the search begins before them. A bound within half an idempotency window always passes, so a future-dated oldest entry cannot refuse new proposals.

On a log that had been idle, the oldest retained entry is much later than the last deleted one, so valid evidence from in between was refused. A search that begins within the retention period now always passes.

## Proposals without a time

A proposal with neither a timed key nor an attestation has the bound 0. Its new submission and its retry are the same bytes, and a log with and without the deleted entry is in the same state.
From the first deletion on, it is refused unless its change has no domain or needs an attestation. Those two cannot commit, so a second decision authorizes nothing without a new approval. That remainder was [V5-490](v5-490-undated-proposal-decided-twice.md), whose fix refuses them too.

Rejected designs:

- Refusing all of them stops every unmapped change of a plan and every gateway call without evidence from reaching the operators, for good. A client that answered that with a new key would get the same second decision.
- Keeping a digest of each forever grows without a bound, and keeps a trace of what retention must delete.

## Test

`TestRetryWhoseDecisionRetentionHasDeletedIsRefused`, for the ingress and a checker, with a retained bound as the twin. `TestUndatedProposalIsRefusedAfterADeletion` and `TestOldEvidenceIsAdmittedAfterAnIdlePeriod`. The script is `retention/retry-after-retention-commits-twice`.

## Cost

A new proposal whose key and attestations are all older than both the retention period and the oldest retained entry is refused. Under a policy without attestors, a proposal needs a timed key or an attestation from the first deletion on. Each search for an old bound reads that entry once.

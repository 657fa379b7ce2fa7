# V5-490: an undated proposal was decided again after retention

**Found by** a model that compared the manual with the promises of release 0.4. The fix of [V5-49](v5-49-retry-after-retention.md) had left this case, and the manual described it as intended.

**Symptom.** With a retention of 20 s, a proposal without a domain, a timed key or an attestation escalated. After its entry was deleted, the same file escalated again at a later index. With the default retention, the retry got the first decision.
That broke the promise that no proposal is decided twice. The second decision was never a commit, but operators could approve it.

**Cause.** Such a proposal has no time, so its retry and its first submission have the same bytes, and the log has no trace of the first.
Validators let it pass if it could not commit, because a gateway had no way to date a call without an attestation.

**Fix.** From the first deletion on, the ingress and the checkers refuse every proposal without a time. The new field `proposed_at_ms` [supplies one without changing the key](../decisions/proposal-time.md).

**Tests.** `TestUndatedProposalIsRefusedAfterADeletion` for a checker, and `TestUnattestedEscalationIsNotDecidedAgainAfterRetention` for the ingress. The latter also tries keys with the times 0 and -1, and an old, a negative and a future `proposed_at_ms`.

**A model that did not write the fix tried to get past it,** with four processes, an idempotency window of 10 s and a retention of 20 s. It repeated eleven files for 90 s, while retention deleted 257 entries.
They had no time; a `proposed_at` of now, 4 s ago, 4.5 s ahead, 25 s ahead or 1 ms after 1970; a key with a time 4.5 s ahead, with a plus sign, at or beyond the largest integer; or an old key with a new `proposed_at`.
The largest integer was always refused. Each other file got one entry, which its retries returned until the deletion, and was refused afterwards. The one that was 25 s ahead was first refused as postdated.
In a first run nothing was deleted within 100 s, with a hot window that did not fill. Governance cannot enlarge the idempotency window, so that way was only read, not run.

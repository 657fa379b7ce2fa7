# V5-490: an undated proposal is decided again after retention (open)

**Found by** a model that compared the manual with the promises of release 0.4. The fix of [V5-49](v5-49-retry-after-retention.md) had left this case, and the manual described it as intended.

**Symptom.** With a retention of 20 s, a proposal without a domain, a timed key or an attestation escalated. After its entry was deleted, the same file escalated again at a later index. With the default retention, the retry got the first decision.
That breaks the promise that no proposal is decided twice. The second decision is never a commit, but operators can approve it.

**Cause.** Such a proposal has no time, so its retry and its first submission have the same bytes, and the log has no trace of the first.

**Why it stays.** A refusal avoids it, so it is no limit. But from the first deletion on, that refusal would keep every undated change without a domain from the operators. A digest of each such proposal would have to outlast retention, without a bound.
Both designs are in V5-49, and no other was tried.

**What a refusal needs.** A gateway's key must be equal in all instances and retries of a call, because they find each other's proposal by it, so it cannot have a time.
Refusing undated proposals would therefore stop each gateway call that has no attestation from escalating. The gateway first needs another identity for its retries, such as an execution ID in the proposal, which V5-491 needs too.

**Test.** `TestUndatedEscalationIsNotDecidedAgainAfterRetention`, an expected failure. A fix by refusal must also change the last check of `TestUndatedProposalThatCanCommitIsRefusedAfterADeletion`.

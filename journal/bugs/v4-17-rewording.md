# V4-17: rewording gave a client 128 draws

A known issue of release 0.4, which a model found in a test of that release. [The decision](../decisions/facts-that-validation-missed.md) has the limit of 128.

**Cause.** Under a policy that attests no content, each rewording was another change with attempts of its own. The limit counted only failures, so a burst passed it.

**Fix.** From version 5 on, one proposer's changes of one resource share `max_attempts_per_change`, under such a policy or a standing approval. A proposal holds an attempt from its admission on. A further one is not admitted while the attempts are held, and escalates without votes once they have failed.

**Test.** `TestRewordingGivesNoDrawBeyondTheAttemptLimit` requires the commit in version 4. Also `TestBurstOfVariantsGetsNoDrawBeyondTheAttemptLimit`, `TestCallersShareTheAttemptsOfTheirGateway` and `TestEscalationsOfVariantsAreThrottled`. The tests of the limit of 128 on one resource now run in version 4.

**Cost.** Under such a policy, a client has three pending changes per resource, and after three failures its harmless changes of that resource need operators for an hour. Each proposal that takes votes costs a few more hashes, which was not measured.
A policy that attests no resource still gives 128 draws across resources, and more in a burst. That is a rewording only if the executor ignores the resource, and then no restriction or conflict holds either.

**Rejected designs and wrong guesses.**

- We first thought that a commit must wait for its earlier variants. That still reveals the verdicts on a whole burst, so the client could submit the endorsed one after the cooldown.
- Three attempts for all resources of a domain would stop a client's whole pipeline after any three failures, and decide a plan three changes at a time.
- A refusal for a missing obligation calls no judge, so it was at first not counted. But a judge's rejection without an item has the same citation.

## Spellings under a standing approval

A model that tested the fix found that `files/report`, `files/report/` and `files/report//` each had three attempts under a standing approval with a prefix. The 13th rewording committed.
The key had the literal resource whenever the policy attests it, and such an approval attests every spelling.

The three attempts now always use the normalized name. No normalization knows every alias, so from version 5 on the limit of 128 also spans all resources under standing approvals (`TestOtherNamesUnderAStandingApprovalGiveNoFurtherDraws`).
The cost: after 128 failures in one domain within the cooldown, all of that caller's changes under standing approvals there escalate. The upgrade resets this count once, because its key changes.

The limit of three pending changes causes [V5-361](v5-361-variants-judged-three-at-a-time.md).

# N29, N30, P3, H4, H5, N54: late retries that missed their first decision

Found by models that tested the clients and the history. P3 was known before. Each showed once the first entry had left the hot window, and all but N54 as a second decision.

| Bug | Cause | Fix |
|---|---|---|
| N29 | A gateway without the reader role searched only its own entries, and then signed `undecided_at_ms` | The query names the proposer. After `permission_denied` the client signs nothing, so the validators search |
| N30 | An attestation that was dated ahead was ignored at first, and later bounded the search | Ingress and checkers refuse one that is over half a window ahead of ledger time. That is the margin of the search. Validators no longer use the time of genesis |
| P3 | The clients signed any `created_at` as `undecided_at_ms` | They sign only the end of their own search, or a time that is part of the proposal's identity |
| H4 | Keys are evicted by the steady clock, so an entry from before a correction can be evicted although its date is recent | Validators search while such an entry may be dated within the range |
| H5 | A proposal that was pending during a correction is dated before its attestations | The search ignores dates for ten decision deadlines after each correction |
| N54 | A redaction or an attestor's new key refused the retry before the search | The refusal is the answer only if the search finds nothing |

**Failed attempt for P3.** Validators that ignore `undecided_at_ms` search the archive for each proposal with old evidence, in the ingress and every checker.
`TestHotWindowBoundsTheDisk`, `TestRetention` and two of four archive seeds then failed with over 5,000 outstanding jobs on a validator.
A second attempt let only the ingress ignore it. The false retry then got its first decision from an honest ingress, but `TestHotWindowBoundsTheDisk` failed in the same way.

**No fix within a bounded disk.** A false statement and a true one differ only in whether the key is in the archive. A validator must therefore either read the archive for each such proposal, as in both attempts,
or keep a filter that [grows with the log](bug-k5x-new-proposal-waits-for-object-stores.md). The client gains nothing by lying, since a new idempotency key gives it a second decision too.
So a program on the plain API that signs a false time can still get a second decision. `TestRetryThatSignsAFalseUndecidedTimeGetsTheFirstDecision` is expected to fail.

**Not covered.** A postdated proposal that an earlier release decided.

**Tests.** `internal/server/api/lateretry_test.go`, `TestRetryAfterTheIdempotencyWindowReturnsTheFirstDecision`, `internal/lab/sim/lateretry_test.go`.

**Cost.** A request with `created_at` and no recent attestation is searched for, so it takes longer as the archive grows, and waits while that is unreadable.
The fixes of H4 and H5 now apply only to corrections before version 3; see [HA1](bug-ha1-pending-proposal-commits-twice-after-a-correction.md) and [HA2](bug-ha2-correction-makes-every-proposal-search.md).

# K5x: a new proposal with old attestations waits for the object stores (partly fixed)

Found by a model that tested the fix of P3. With all stores unreadable, a proposal file with `created_at` and no recent attestation got no decision, and had no way to shorten the search.
`WriteProposalFile` also dropped `IsUniqueToCreatedAt`.

**Fix.** Proposal files have the field `is_unique_to_created_at`.

**What remains.** A file without it still waits. Without the archive, it cannot be told from a retry with a new `created_at`, and a second decision is worse than the wait.
No fix exists within the hot window: a local filter that answers for 189 billion entries takes about 230 GB at 1% false positives, and those proposals would still wait.

**Test.** `TestOnlyARequestThatValidatorsMayHaveForgottenIsSearched`. **Cost.** Earlier releases refuse a file with the field.

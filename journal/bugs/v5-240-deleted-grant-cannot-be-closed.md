# V5-240: A claim that outlasted its retention could not be closed

**Found by** a model that read the code.

**Symptom.** Each retry was `unavailable` without a claim ID, and `declog record` waited for the deleted grant.

**Cause.** A result must name the grant's authorization, and only the grant stated it.

**Fix.** The ledger already keeps 31 bits of that index. The answer to a query without an authorization now has it as `denied_index`, and `RecordExclusiveResult` no longer reads an open grant. The retry is `unknown`, with the claim ID.

**Tests.** `TestQueryNamesTheAuthorizationOfTheLastGrant` and `TestOpenClaimIsUnknownAfterRetentionHasDeletedItsGrant`. The second simulates the deletion.

**Cost.** Index 0 cannot be told from no authorization, so a result for entry 0 takes one denied entry first.

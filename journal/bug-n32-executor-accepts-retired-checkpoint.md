# N32, N56: retired committees at the online gate

Found by a model that tested the clients.

- **N32.** The executor ran a refused change that retired keys had certified. An entry of `ReadLog` has no certificate, so `ClaimChanges` skipped its check of the committee.
- **N56.** One stale validator blocked a valid gate after its claim was used up. The entry was fetched again from one validator only, whose old checkpoint was a final error.

**Fix.** A page of a retired committee is a failure of that validator, unless more than `f` current validators prove that their logs extend it. Because the claim's answer can reveal an epoch after the page was read, `ClaimChanges` also fetches every entry
without a certificate again once the committee has changed. That request fails over until the current committee certifies the entry, also for the grant of a repeated claim.

**Tests.** `client/claims_test.go`.

**Cost.** After a membership change, an executor makes two more lookups for each change.

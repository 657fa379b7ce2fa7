# V5-94: a retry got a final refusal although its proposal committed

A model that checked a record of requests found two cases, and a model that reviewed the design the third.

## How it showed

Over the plain API, a retry got `invalid_argument` from a validator that was restoring its entries after an attestor's key had changed, and from all validators while the proposal was pending and one of its items was redacted.
After its client's scope was narrowed, the retry of a commit got `permission_denied`.

## Cause

Each refusal had its own idea of which lookups precede it. The scope had none, the evidence ignored gaps, and none looked at pending proposals.
A fourth case showed while reading: a validator that still had an earlier use of a key answered `already_exists` to the retry of the pending second use.

## Fix

`Prepare` returns only the refusals that no earlier submission can have escaped: a malformed proposal, a wrong signature or a foreign manifest. It records any other in the submission.
`confirmRefusal` is the only place that returns one. It follows the search of the archive, checks the ledger for the pending proposal, and only then reads the store's index, so a decision in between is seen. A pending proposal or a gap gives `unavailable`.

## Tests

`TestRetryGetsItsDecisionAfterAChangeOfScope`, `TestRetryOfAPendingProposalGetsNoFinalRefusal`, `TestValidatorThatRestoresItsEntriesGivesNoFinalRefusal`, and `TestEachLookupEqualsAScanOfTheLog` for the key.
The scripts are `record/restoring-validator-refuses-committed-retry`, `record/pending-retry-refused-after-redaction` and `record/retry-refused-after-scope-change`.

## Cost

A refusal takes one more lookup. With old evidence, a refusal for the scope or the key waits for the archive's search, and a validator with a gap refuses nothing finally.
A client that is revoked, or has lost the proposer role, is still refused before its body is read.

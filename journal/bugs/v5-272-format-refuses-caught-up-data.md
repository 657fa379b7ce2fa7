# V5-272: `format --from-data` refused a validator that had regained the whole log

A model that checked a record of requests found it, in a cluster that could not vote.

**Cause.** The fetcher persists the state before the last fetched blocks are finalized, so that state still lists the trusted checkpoint. Only a vote would have persisted the next one.

**Fix.** The replica persists its state once the stored one lists a trusted checkpoint and none remains.

**Test.** `TestValidatorThatCannotVoteRecordsThatItHasRegainedItsEntries`.

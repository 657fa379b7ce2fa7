# AI2: a repeated redaction got `not_found` after retention had deleted its entry

Suspected by a model that read the API, and reproduced on a cluster.

**Cause.** The API compared a redaction with the entries that it lists even if the log already had the action.

**Fix.** It returns the existing receipt without that check.

**Test.** `TestOnlyAnUndecidedRedactionNeedsItsEntries`. The cluster of the reproduction did not always reach the deletion, so it is no test.

**Cost.** None.

# N49, N51, N52, N112, G7: searches that did not prove what they said

Found by models that tested the history and the clients.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| N49 | `record` denied a granted claim, and `get` an archived commit | Two stale validators sufficed for an empty search | `Search` passes the read barrier, unless it has an `end_index` or the index has its only match |
| N51 | "No entry matches", although retention had deleted a match | The minimum of `first_retained_index` let one liar hide it | On disagreement the client takes the median of `2f+1`. The maximum would let one liar fail every search |
| N52 | `explain` told a proposer that its applied change was not claimed | The search was silently restricted to the caller's entries | `ListExecution` and `GetLabel` return `ErrPermission` for an empty result without the reader role. Searches for own claims name their client |
| N112 | The client could not decode a page | Pages were bounded only in count | A page ends after 2 MiB |

G7, found by a model that tested the connectors: a liar moved a search past entries that the honest validator did not yet have, so later results followed a gap.
A result is now yielded only once `f+1` validators have searched up to it. `ListExecution` also no longer omits results from over 24 hours after the execute-by time.

**Tests.** `TestStaleValidatorGivesNoFinalRefusal`, `TestRestrictedSearchProvesNoAbsence`, `TestSearchPageIsBoundedInBytes`, `client/search_test.go`.

**Cost.** Each page waits for a barrier of about three blocks, and `search` and the execution in `explain` fail on a cluster that orders nothing. `explain --json` may have `execution_error`.

# V6-8: the page's search showed withdrawn commits as usable

Found by a model on real processes, in release 0.5.

**Symptom.** After the suspension of a domain, a search marked 6 of 100 withdrawn commits.

**Cause.** Each row that a suspension could concern made about ten requests of its own, and the list had 2 s for all. A row without an answer looked like a usable one, and the search never asked again ([V6-9](v6-9-search-results-outdated.md)).

**Fix.** Suspensions and changes of the configuration are fetched once, and applied to each row with the function that `explain` uses. One more search finds the granted claims, so only claimed rows need requests of their own. A row with a final result is not fetched again.
In every list, an authorization whose state is not known has the badge `validity unknown`. A longer timeout alone would have failed on the next slower cluster.

With 100 commits on four validators, the first answer had 60 unknown rows with the old requests, and the third had none. With the shared ones, the first had none (one run each).

**Limits.** If more than 200 claims follow the first row, each withdrawn or expired row needs its own search again, and can be unknown for some polls. A list shows a commit from before protocol version 4 as expired, and not as withdrawn by the upgrade.

**Tests.** `TestSearchMarksEachCommitThatASuspensionWithdraws` and `TestCommitWhoseStateCannotBeFetchedIsMarkedAsUnknown`.

# CA9: two liars made a search endless

**Found** by a model that tested the clients.

**Symptom.** `record --applied` timed out, so the gate passed again. The liars advanced each page by one index, and claimed a log of 2^60 entries.

**Cause.** A search advanced to the least index of `f+1` pages, and each round could have a liar.

**Fix.** If one page covers far less than another, the client asks `2f+1` validators, and merges the `f+1` pages that cover the most. One of those is honest, and none covers less than every honest one.

**Tests.** `TestLyingValidatorsCannotProlongASearch`, `TestPagesThatSkipDeletedEntriesDoNotReplaceCompleteOnes`.

**Cost.** Up to `f` more requests for such a page. A client that reaches fewer than `2f+1` validators waits a few seconds for them, and then uses the pages that it has, so liars can still prolong its search.

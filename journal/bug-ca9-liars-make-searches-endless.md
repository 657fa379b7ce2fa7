# CA9: two liars made a search endless

**Found** by a model that tested the clients.

**Symptom.** `record --applied` timed out, so the gate passed again. The liars advanced each page by one index, and claimed a log of 2^60 entries.

**Cause.** A search advanced to the least index of `f+1` pages, and each round could have a liar.

**Fix.** If one page covers far less than another, the client asks `2f+1` validators, and merges the `f+1` pages that cover the most. One of those is honest, and none covers less than every honest one.

A client that reaches fewer waits a few seconds for them, and then selects among the pages that it has. So `f+1` reachable honest validators suffice.

**Tests.** `TestLyingValidatorsCannotProlongASearch`, `TestLyingValidatorCannotProlongASearchWithoutAMajority`, `TestPagesThatSkipDeletedEntriesDoNotReplaceCompleteOnes`.

**Cost.** Up to `f` more requests for such a page.

**No fix exists** for a client that reaches at most `f` honest validators: those could be the liars, so it must not end the search on their word, and a liar that is silent stops it too.
`TestLyingValidatorCannotProlongASearchWithOnlyFHonestOnes` is an expected failure.

# Z4: the page refused searches on read-only validators

Found by a model that tested the fix of U7, which caused it. The page answered "a search needs a quorum", while `declog search` succeeded.

**Cause.** The page sent no search unless a validator was ready, and a read-only validator never is.

**Fix.** It also sends the search if a validator reports `--read-only` as its `unready_cause`. Results are verified as before.

**Test.** `TestSearchSucceedsOnReadOnlyValidators`. **Cost.** With too few read-only validators, a search fails only at its timeout.

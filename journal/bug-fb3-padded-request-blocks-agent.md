# FB3: a padded request can block the example agent for a minute (open)

Found by a model that tested the fix of CB2, of which it is a regression.

**How it shows.** With a limit of 30,000 tokens a minute and `Retry-After: 20`, the first proposal of 20 KB commits after 67 s instead of 6 s.

**Cause.** The request that measures the context takes 62,405 tokens, so the API never admits it. `requestProbe` retries until `measurementTimeout`, and all cases wait. No fix was tried; CB2 was a livelock, so its fix stays.

**Test.** `TestPaddedRequestAboveTheTokenLimitIsAbandonedEarly` is expected to fail.

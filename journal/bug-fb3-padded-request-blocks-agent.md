# FB3: a padded request blocked the example agent for a minute

Found by a model that tested the fix of CB2, of which it is a regression.

**How it showed.** With a limit of 30,000 tokens a minute and `Retry-After: 20`, the first proposal of 20 KB committed after 67 s instead of 6 s.

**Cause.** The request that measures the context takes 62,405 tokens, so the API never admits it. `requestProbe` retried until `measurementTimeout`, and all cases waited.

**Fix.** Cases wait for at most 2 s of its retry delays, and then count the halves of their prompts. The retries continue in the background, so an API that was only busy still gets measured.
The proposal commits after 7 s, and the 40 proposals of CB2 in 34 s.

**Test.** `TestPaddedRequestAboveTheTokenLimitIsAbandonedEarly`.

**Cost.** Until the padded request is admitted, each case takes three more requests.

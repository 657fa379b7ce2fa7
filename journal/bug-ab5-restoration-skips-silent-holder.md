# AB5: a restoration abandoned a part whose other holder was down

Found by a model that tested the archive. With `f` = 1, three lost stores and one holder down for 25 s, 21 of 39 rationales stayed unreadable.

**Cause.** Only a part that more than `f` holders had confirmed was retried.

**Fix.** Any incomplete part or unconfirmed page is retried while a holder is silent.

**Test.** `TestUnconfirmedPartIsRestoredWhenASilentHolderReturns`.

**Cost.** A liar can cause such retries, which do not delay `history_complete`.

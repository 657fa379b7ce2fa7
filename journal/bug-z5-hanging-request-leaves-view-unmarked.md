# Z5: a view whose request hung was not marked as outdated

Found by a model that tested the fix of U1. With `declog ui` suspended, Health showed a stopped cluster as ready, without the mark.

**Cause.** `followView` set the mark only after a request had ended.

**Fix.** A timer sets it after 5 s. The request continues, so a slow response is still shown.

**Test.** `TestViewIsMarkedAsOutdatedWhileItsRequestHangs`. **Cost.** None.

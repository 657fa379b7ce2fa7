# V5-316: A write that the upstream server had rejected was answered as completed

**Found by** a model that tested the connectors.

**Symptom.** After a 429, the retry with the same key got `completed`, for which the manual tells the caller to do nothing. The write never ran.

**Cause.** One status stood for every final result.

**Fix.** Such a retry gets the new status `failed`, with the code 424 and the upstream status, and needs a new key.

**Tests.** `TestUpstreamRejectionIsRecordedAsAFinalFailure`, which had expected `completed`.

**Cost.** Callers see one more status.

**Not chosen.** Forwarding the retry would send one call twice, and rely on a server that never answers 429 after an effect.

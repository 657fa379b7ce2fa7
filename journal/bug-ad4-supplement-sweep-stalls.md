# AD4: errors and epoch changes delayed the supplements

Suspected by a model that tested the operator's tools, and reproduced in the simulator. `missing_supplements` stayed above 0 for minutes after a short outage or with sporadic read errors, and rose again with each epoch.

**Cause.** The backoff doubled with each failed segment and was never reset. One failed read deferred a segment. The saved progress applied only to its own epoch.

**Fix.** The backoff doubles per sweep, and a sweep without a failure resets it. Reads are repeated as the reconciler's are. The progress applies while the committee's size and the validator's index are unchanged.

With 3% of S3 requests failing, 62 segments still take about four times as long: 50 s instead of 13 s for a rebuild, and 95 s instead of 22 s for a removal.

**Test.** `supplementsweep_test.go`.

**Cost.** None.

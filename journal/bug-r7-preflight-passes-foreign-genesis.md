# R7: `preflight` passed another log's genesis against a running cluster

Found by a model that tested the operator's tools. All peers "answered with their keys", and the validator then never became ready.

**Cause.** Only another `preflight` sent its log ID.

**Fix.** A validator's API sends `Declog-Log-Id` in its answer to a HEAD request. A missing header is still accepted, because earlier releases send none.

**Test.** `TestProbeOfPreflightGetsTheLogID`.

**Cost.** None.

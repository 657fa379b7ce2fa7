# OE3: `preflight` passed moved data without a watermark

Found by a model that tested the operator's tools. After all data directories had moved without their watermarks, it printed `pass`, and the cluster did not become ready.

**Cause.** It checked only that the watermark directory is writable.

**Fix.** It warns if the validator has data, but no record of its own, no record of version 2 to migrate and no first-start marker. That is no failure, because a single such validator rejoins through its peers.

**Test.** `TestPreflightWarnsOfDataWithoutItsWatermark`.

**Cost.** It also warns before the upgrade of data of version 1, or of version 2 without an entry, which needs no watermark.

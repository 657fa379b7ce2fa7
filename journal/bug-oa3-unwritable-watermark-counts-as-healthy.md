# OA3: a validator that could not write its watermark counted as healthy

Found by a model that tested the operators' tools. With a read-only `watermark_directory` on one of four validators, the quorum margin stayed 1 and `/readyz` passed at times. Stopping another validator stopped the log.

**Cause.** The validator started a new replica every second. Each was ready and sent ballots until its first vote needed the watermark.

**Fix.** It writes the watermark again before it starts a replica, and starts none while that fails. The margin is now 0, and `/readyz` always fails.

**Test.** `TestNoSessionStartsWhileTheWatermarkIsUnwritable`.

**Cost.** One sync for each start. As with a failed data disk, such a validator serves no reads, and a read-only directory at the process's start makes it exit.

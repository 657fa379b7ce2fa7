# V5-267: each restart of a paused validator grew its disk

Found by a model that tested the fix of V5-162 on real processes.

**How it showed.** After a shrink, a validator with an unwritable object store had stopped following the log. Three restarts took its window of 4 MiB to over 7 MB.

**Cause.** Only a participating replica computed whether its shards are irreplaceable. A starting one therefore caught up first.

**Fix.** A replica that is not participating checks the same condition, from the first moment. It cannot upload before it has caught up, so the same pause would never end. A successful write of the object `LOG/write-probe-OWNER` ends it instead, and so do the peers' reports.

**Test.** `TestRestartsOfAValidatorThatKeepsIrreplaceableShardsAddNothingToItsWindow` measured 2.1 windows without the fix.

**A second cause.** The script still failed in four of ten runs. In the one that was traced, the window had grown before any restart: the pause had ended for a moment, and the validator had caught up.
A suspension of eviction does that, as when the peers' reports are briefly too few; the trace does not show whether that was the trigger. The pause now outlasts a suspension, and the test covers it. The script then passed eight of eight runs with one restart each.

**Cost.** One small object, only in this state. A store that accepts small objects but no segment still lets each restart catch up once.

# CI1: the monitor sampled a node that was not fully initialized

Found by the race detector in CI, in `TestValidatorWithoutQuorumIsLiveButNotReady`. It showed in 3 of the first 6 repetitions on busy CPUs, and not in the run on an idle machine that preceded the submission.

**Cause.** `newNode` gave the node to the monitor, and `Run` then set the four fields that outlive an epoch. A request for `/readyz`, `/livez` or `/metrics` in between, at a start or an epoch change, read a nil `watermarkQueue`, and its handler panicked. The fixes for stalled disks had added that read.

**Fix.** `Run` calls `SetSource` after all assignments. No other field of a node is assigned after that.

**Test.** `TestMonitorDoesNotSampleAPartlyInitializedNode`, which panics without the fix.

**Cost.** None.

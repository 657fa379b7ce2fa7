# V5-446: the wait for the validators' clocks consumed a result's timeout

**Found** by a model that tested the fix of [V5-141](v5-141-slow-recorder.md), which caused it.

**How it showed.** With a timeout of at most `responsive_window_ms`, a slow holder or one fast validator of two endpoints made `record` and JavaScript's `recordResult` time out. The result was never sent, and the error did not name the clock.

**Cause.** The wait and the request shared one deadline.

**Fix.** `record` and `apply` add `responsive_window_ms` to their timeout, and the JavaScript client excludes the wait from its own. The Go client cannot outlast its context, so its error names the clock, and `GetMaxClockWait` returns the time to add.

**Tests.** `TestDeadlineDuringTheClockWaitNamesTheClockAndSendsNoResult`, and a case in `check-claims.js`. The longer timeouts of the commands have no Go test.

**Cost.** Against a cluster that is down, these calls fail up to `responsive_window_ms` later.

**Rejected.** Signing before the wait has ended would reopen V5-141.

**A repair.** A model that tested the fix raised `responsive_window_ms`, and ran `record` without cached epochs. The command added the value of genesis, and timed out. It now asks the validators for the latest epoch first. Only that model's script shows this; no test in Go does.

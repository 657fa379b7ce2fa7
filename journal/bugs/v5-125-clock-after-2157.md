# V5-125: a validator that started with a date after 2157 hung once its clock was corrected

A model that checked a record of requests found it, with two of four clocks in 2160.

**Cause.** Go's `time.Now` has no monotonic reading after 2157. The run loop measured from such a value, so the correction made its elapsed time negative, and no timer expired. The pause between two dials of a peer had the same flaw.

**Fix.** Both use `clock.StartStopwatch`, which reads the runtime's monotonic clock through `go:linkname`. A system call was rejected, because the loop reads the time for every message. Refusing to start would not cover an epoch change at such a date.

**Test.** `TestElapsedTimeIgnoresAStepOfTheWallClock`. It can step the wall clock only forward. The script `record/clock-past-2157-stops-log-until-restart` steps it back.

The fix first broke a test in another package that runs a loop under a fake clock. Such tests now pass their clock to `StartWithClock`.

# V5-202: After a forced second replacement, `member handover` omits an unfinished departure

**Found** by a model that tested the repair of V5-191.

**How it showed.** A killed validator was replaced, and its successor was then replaced with `--force`. The handover exited with 0 and did not name the first one, which had the only copy of a rationale. Release 0.4 also exits with 0, but names it.

**Cause.** `ListDepartures` in `client/handover.go` drops earlier departures, because the latest change has waited for them. `--force` skips that wait, and so by the code do `SubmitAction` and the command of release 0.4.

**State.** Open, and a regression. The fix of L6 stays, because without it every handover passed beside such a rationale.

**Test.** `operations/forced-replacement-hides-unfinished-departure` in `internal/knownbug/scripts`, as an expected failure.

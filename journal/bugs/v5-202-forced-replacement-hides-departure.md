# V5-202: After a forced second replacement, `member handover` omitted an unfinished departure

**Found** by a model that tested the repair of V5-191.

**How it showed.** A killed validator was replaced, and its successor was then replaced with `--force`. The handover exited with 0 and did not name the first one, which had the only copy of a rationale. Release 0.4 also exits with 0, but names it.

**Cause.** `ListDepartures` dropped earlier departures, on the assumption that the latest change had waited for them. `--force` skipped that wait, and so do `SubmitAction` and the command of release 0.4.

**Fix.** The handover awaits each departed validator that is still a peer. It omits one only on positive evidence: a record in the epoch store from an earlier epoch, or [its last rationales being durable](v5-203-upgrade-blocks-changes.md). The latter keeps V5-191 fixed for a client without that store.
The same mistake let `--force` on a change of parameters cut a departed validator off for good. Now only `--abandon-rationales` skips that wait, and a change waits only for those that stop being peers.

**The signed upgrade of a version 1 log** had been exempted from the wait, because `TestUpgrade` was refused like V5-203. That refusal was right: release 0.1 had removed a validator of that cluster, whose directory has the only copies of its rationales.
The conversion already runs before the signed upgrade, so the exemption is gone. `TestUpgrade` now requires the refusal, starts that validator, and then upgrades. `declog dev` still upgrades its simulation without this wait.

**Tests.** `TestHandoverAwaitsAnEarlierDepartureUnlessTheEpochStoreRecordsIt` replaces the test of V5-191, which required this bug. The script `operations/forced-replacement-hides-unfinished-departure` passes.

**Cost.** On a log from before release 0.4, a second successor converts the first departed validator's texts again. If that one is gone, a client without the record needs `--abandon-rationales`.

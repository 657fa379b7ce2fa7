# V5-203: After the upgrade, a change is refused if the last epoch of release 0.4 removed a validator

**Found** by a model that tested the repair of L6.

**How it showed.** Release 0.4 had released a validator, and its disk was deleted. After the upgrade, a change of parameters asked operators to start that validator.

**Cause.** A change that ends an epoch now needs a record of the previous handover. Release 0.4 wrote none, and the restart erases the validators' reports.

**State.** Open, and a regression. `--abandon-rationales` lets the change pass. The wait stays, because without it a change lost a departed validator's rationales.

**Test.** `operations/upgrade-blocks-changes-after-finished-handover` in `internal/knownbug/scripts`, as an expected failure.

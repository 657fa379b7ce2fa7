# V5-203: After the upgrade, a change is refused if the last epoch of release 0.4 removed a validator

**Found** by a model that tested the repair of L6.

**How it showed.** Release 0.4 had released a validator, and its disk was deleted. After the upgrade, a change of parameters asked operators to start that validator.

**Cause.** A change that ends an epoch now needs a record of the previous handover. Release 0.4 wrote none, and the restart erases the validators' reports.

**State.** Open, and a regression. `--abandon-rationales` lets the change pass. The wait stays, because without it a change lost a departed validator's rationales.

**Test.** `operations/upgrade-blocks-changes-after-finished-handover` in `internal/knownbug/scripts`, as an expected failure.

**The signed upgrade of a version 1 log** was refused in the same way, which `TestUpgrade` showed. That log admits no proposal until then, so this one change no longer waits, as in release 0.4.
It can therefore still cut off a validator that departed under release 0.1 with rationales of its own. Exempting every epoch that began before version 5 would have closed this bug, and opened that loss for all upgraded logs.

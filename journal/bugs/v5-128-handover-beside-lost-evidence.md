# V5-128: `member handover` reported a complete history beside lost evidence

Seen twice by a model that tested the operator's procedures.

**Symptom.** `status` listed lost evidence, and `member handover` printed that all validators report a complete history.

**Cause.** `history_complete` means that a validator holds all that can be restored. The command read only that field. A loss can be temporary, as with an unmounted directory, so a disk that the command releases may be needed to end it.

**Fix.** A report of lost evidence from any validator is an obstacle: the command waits, and exits with 1. `--accept-lost-evidence` passes a log whose loss is final, and the output then names the loss instead of a complete history.

**Test.** `TestHandoverNeedsAPositiveReportOfEachCondition`.

**Cost.** On a log with a permanent loss, each handover needs the flag until retention has deleted those entries.

The second observation under this ID, an empty disk that installs another history after epoch changes, has the cause of L47.

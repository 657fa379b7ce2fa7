# V5-4: `member handover` passed before the ordered change applied

Found by a model that tested the operator's procedures.

**Symptom.** `governance apply` was interrupted while a replacement waited for a slow proposal. `member handover` reported a complete history for the old epoch. The operator destroyed the departing validator, and the log stopped at the next fault.

**Cause.** The command waited for the epoch of the configuration in force. No status showed an ordered change: `epoch_ending` is false while admission stays open.

**Fix.** The status has `ordered_epoch`, which is the current epoch unless a change is ordered. The handover needs a status of every validator in its last survey, each with `ordered_epoch` equal to the survey's epoch. A flag would have been false in the status of an earlier release; the number is 0 there, which is no pass.

**Tests.** `TestStatusNamesTheEpochOfAnOrderedChange` in the simulator, and `TestHandoverNeedsAPositiveReportOfEachCondition`.

**Cost.** One field on the wire. The new command does not pass on validators of an earlier release.

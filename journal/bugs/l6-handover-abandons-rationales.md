# L6: `member handover` passed although only the departing disk had a rationale

A known limit of release 0.4, reproduced by a model that tested the operator's procedures.

**Symptom.** A validator was paused just after its vote, and removed. `member handover` printed a warning and exited with 0. The text was lost with the disk.

**Cause.** The command waited only for `history_complete`, which stops waiting for a departed validator after 5 s of silence. The departure was a remark in the output, and no condition.

**Fix.** `checkHandover` needs more than `f` reports that the departed validator has emptied its queue. Until then the command waits, prints the cause after 5 s, and exits with 1 at its timeout. `--abandon-rationales` gives the texts up, and the output then does not say that the validator can be shut down. `member simulate` and `Client.WaitForHandover` use the same check.

**Test.** `TestHandoverNeedsAPositiveReportOfEachCondition`, and on processes `TestHandoverWaitsForTheEarlierRationalesOfADepartedValidator`.

**Cost.** Replacing a validator whose disk is lost needs the flag. So does a repeated run after the departed validator is gone and all but `f` validators have restarted, because the reports are in memory.

**Remaining.** Nothing stops operators from making the next change while the command still fails. That normally ends the departed validator's time as a peer, so its texts are no longer accepted.

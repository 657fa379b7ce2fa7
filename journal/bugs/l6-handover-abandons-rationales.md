# L6: `member handover` passed although only the departing disk had a rationale

A known limit of release 0.4, reproduced by a model that tested the operator's procedures.

**Symptom.** A validator was paused just after its vote, and removed. `member handover` printed a warning and exited with 0. The text was lost with the disk.

**Cause.** The command waited only for `history_complete`, which stops waiting for a departed validator after 5 s of silence. The departure was a remark in the output, and no condition.

**Fix.** `checkHandover` needs more than `f` reports that the departed validator has emptied its queue. Until then the command waits, prints the cause after 5 s, and exits with 1 at its timeout. `--abandon-rationales` gives the texts up, and the output then does not say that the validator can be shut down. `member simulate` and `Client.WaitForHandover` use the same check.

**Test.** `TestHandoverNeedsAPositiveReportOfEachCondition`, and on processes `TestHandoverWaitsForTheEarlierRationalesOfADepartedValidator`.

**Cost.** Replacing a validator whose disk is lost needs the flag. So does a repeated run after the departed validator is gone and all but `f` validators have restarted, because the reports are in memory.

**What a model that tested the fix found.**

- Any next epoch, even a change of parameters, ended the departed validator's time as a peer, and the command then passed. A change that ends the epoch now waits for the same reports, unless it is forced or has `--abandon-rationales`. A handover that passes leaves a record in the epoch store, so that later restarts do not block a change. The test on processes covers the refusal.
- The second replacement of one index never finished, because the first departed validator is a peer again, and its report is per epoch. The command now waits only for the validators that the latest change removed; that change has waited for the earlier ones. That caused [V5-202](v5-202-forced-replacement-hides-departure.md).
- Removing `unfinished_departures` from the status made the client of 0.4 release every departed validator, by the very mistake that this fix addressed. The field is back.

# V5-203: After the upgrade, a change is refused if the last epoch of release 0.4 removed a validator

**Found** by a model that tested the repair of L6.

**How it showed.** Release 0.4 had released a validator, and its disk was deleted. After the upgrade, a change of parameters asked operators to start that validator.

**Cause.** A change that ends an epoch now needs a record of the previous handover. Release 0.4 wrote none, and the restart erases the validators' reports.

**Options.** The epoch store of release 0.4 has a file for a complete handover, but that release wrote it beside an unfinished departure too (L6). Keeping departed validators as peers for good only moves the refusal to `member handover`.

**Fix.** Without reports, the client asks the data. An author disperses its queue in order, so one durable text proves the dispersal of the texts on all entries that were decided before its proposal was ordered.
The client reads the departed validator's rationales from its last entry down to that point, and needs more than `f` validators to serve each as durable. The handover uses the same check, so replacing a lost disk needs no flag if no text was lost.

**Tests.** `TestSilentDepartedValidatorWithDurableRationalesBlocksNoChange`, and `TestRationaleIsDurableOnlyIfMoreThanFValidatorsServeItAsSuch`. The script `operations/upgrade-blocks-changes-after-finished-handover` passes.

**Cost.** The scan reads each entry back to the validator's last text, which can outlast the timeout on a large log. The command then refuses as before.

## Logs from before release 0.4

There the successor also asks the departed validator for its earlier texts (V5-2), which are in no order. If that one was gone, the change still needed `--abandon-rationales`.

**Fix.** While the departed validator is silent, the successor searches the durable bundles for each text, and needs that validator only for the others.

**Tests.** `TestSuccessorNeedsNoDepartedValidatorThatHadConvertedItsRationales`, its twin `TestSuccessorNeedsTheDepartedValidatorForItsOnlyUnconvertedRationale`, and on processes `TestChangeNeedsNoDepartedValidatorWhoseEarlierRationalesAreDurable`.

**Cost.** One timeout of 10 s, and then the evidence and a search for each text.

**What remains.** The client's scan of a validator that was down for long can outlast the command's timeout. A longer timeout helps, because the scan resumes within one command. `TestScanOfADepartureDoesNotReadEachEntryWithoutItsVote` is expected to fail.

**A failed attempt.** The scan read ranges of 256 entries through `ReadLog`. With full pages, that test took under 0.1 s. With the mock's pages of 2 entries, it still timed out.
A validator chooses the size of its pages, and the scan can use a range only once it has its last entry. So short pages could keep it from any progress within the 3 s of a survey, where single reads resume at each entry. The time also stays proportional to the outage. It was not kept.

# V5-2: an upgrade lost a departed validator's rationales

Found by a model that tested the operator's procedures.

**Symptom.** A validator was removed under release 0.3 while it was down, or its removal was ordered under 0.3 and applied after the upgrade. `member handover` said that it could be shut down, but the texts that only its disk had were unreadable, even while it ran.

**Cause.** Only members convert texts from before protocol version 4. A departed validator reported its empty queue as a finished departure. The client also took the absence of a name in a list for success, so a status of 0.3, which has no such list, confirmed every departure and every conversion.

**Options.**

- Run the converter on the departed validator, as the review proposed. Reading the code ruled that out: the converter needs the current catalog, the entries that were decided after the validator stopped, the later redactions, and the evidence of each entry for the key. Members would have to serve all that to a validator that operators have removed, perhaps because it was hacked.
- Check the conversion again when the epoch ends. That changes replay, and does not help a validator that was removed earlier.
- Let the successor fetch the texts. It already scans the votes of its predecessors, and has the ledger, the redactions and the evidence. This was chosen.

**Fix.** For each departed validator in its custody, the successor runs a second converter, whose only source is that validator (`old_rationale_digest`). A step fails unless each text is delivered with the right digest or positively absent. The successor lists the validator in `unconverted_departures` until the pass has ended and the texts have left its queue, and saves the result with its snapshots. A departed validator whose last snapshot shows a finished conversion says so in its first answer, which ends the pass.
The status now lists the finished departures instead of the unfinished ones. A status counts as a record of a conversion only if its ledger has executed a block of version 4.

**Tests.** `TestSuccessorConvertsTheRationalesThatOnlyADepartedValidatorHas`, `TestRationalesThatWereConvertedBeforeTheDepartureAreNotFetched`, `TestOnlyTheSuccessorReadsTheRationalesOfADepartedValidator`, `TestStatusOfAReleaseWithoutConversionsRecordsNone`, and on processes `TestHandoverWaitsForTheEarlierRationalesOfADepartedValidator`.

**Cost.** New fields on the wire and in the local progress. Such a handover lasts for one pass over the earlier entries. The new client passes neither a handover nor, without `--force`, a removal on validators of 0.3.
Only the successor reports this part of the handover, as only it converts its predecessor's texts.

## The leak to a lying successor

The departed validator served any text by its digest, so a lying successor could read that of a redacted entry.

**Fix.** A validator that finished its conversion before it departed serves no text, because no honest successor needs one. That covers each removal that the ledger accepts without `--abandon-rationales`.
Any other asks the members before it serves a text. The successor names the entry, and a quorum must confirm that this entry has such a vote in the departed validator's custody, and is not redacted.

**Tests.** `TestDepartedValidatorServesNoRationaleAfterItsConversion`, `TestUnconvertedDepartedValidatorWithholdsTheArchivedRationaleOfARedactedEntry` and `TestDepartedValidatorWithholdsTheRationaleOfAnEntryWhoseRedactionItHasMissed`. Each also claims the text for another entry.

**An earlier fix** let the departed validator find its own votes on the redacted entries. It could not read an entry that it had evicted, and knew no later redaction. Withholding all its archived texts would have turned the leak into the loss above.

**Cost.** For each text, every member reads the entry and its blocks. A successor that adopts the object store can read its texts anyway.

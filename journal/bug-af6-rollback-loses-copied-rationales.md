# AF6: a rollback that lost only copied rationales did not repeat the handover

Found by a model that tested the fixes of AD3 and AE3. The successor's object store was rolled back by a few seconds during the copy. `member handover` succeeded, and the rationales were lost with the departed validator.

**Cause.** The probe read only the objects of segments, and holders confirm a range of segments, not its parts.

**Fix.** A rollback loses the latest upload, but a later upload hides that. So the successor reads each copied part again after the next upload, and the last one after the confirmations. A loss repeats the handover. Deleting a single earlier part is no rollback, and this check does not detect it.

**Test.** `TestHandoverIsRepeatedAfterTheSuccessorLosesOnlyTheCopiedParts` and `TestLaterCopiesDoNotHideALostPart`.

**Cost.** One more search of the segment's parts for each copied part. The handover does not finish while the last part is unreadable.

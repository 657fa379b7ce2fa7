# AF6: a rollback that lost only copied rationales did not repeat the handover

Found by a model that tested the fixes of AD3 and AE3. The successor's object store was rolled back by a few seconds during the copy. `member handover` succeeded, and the rationales were lost with the departed validator.

**Cause.** The probe read only the objects of segments, and holders confirm a range of segments, not its parts.

**Fix.** After the confirmations, the successor reads each copied part again. A loss repeats the handover. A first version read each part only after the next upload, and missed a later deletion of it.

**Test.** `TestHandoverIsRepeatedAfterTheSuccessorLosesOnlyTheCopiedParts` and `partprobe_test.go`.

**Cost.** For each copied part, one more search of the segment's parts and 40 bytes of memory. With 100 ms per request and under load, one handover took 183 s, and 171 s with the first version. It does not finish while a part is unreadable.

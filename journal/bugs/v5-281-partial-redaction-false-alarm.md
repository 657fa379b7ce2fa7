# V5-281: an intact object was reported as replaced after a partial redaction

Found by a model that tested the core with a recorded history.

**Symptom.** A validator that had lost its data directory logged that another writer had replaced an object, and verified all adopted objects again. Nothing was lost.

**Cause.** An entry had a redacted manifest, but the redaction did not list it. Objects that were built afterwards have zeros in its row, so honest fingerprints differ. Only the report for an inherited segment allowed for that.

**Fix.** After a mismatch, the verifier itself looks for such an entry. If there is one, the object is unprovable, and is rebuilt without an alarm.

**Test.** `TestZerosOfAnEntryThatARedactionOmitsAreNoForgeryAfterTheLossOfTheDataDirectory`.

**Cost.** One read of the segment's entries per mismatch. A real forgery of a bundle's row in such a segment is repaired, but not reported.

# V5-483: a backup served an item that was redacted before the first seal

Found by a model that tested the operators' tools.

**Symptom.** A young log was backed up, redacted an item and lost its data. The read-only backup printed the item, although its object stores were current.

**Cause.** A backup learns later redactions from its anchor, and no anchor was written while no segment was sealed.

**Fix.** The anchor is written once the log has a sealed segment or a redaction. The special case for an empty catalog is gone.

**Test.** `TestBackupWithholdsAndExportsAnEntryThatWasRedactedBeforeTheFirstSeal`.

**Cost.** None beyond that object.

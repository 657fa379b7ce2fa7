# V5-276: the procedure after a loss of entries served redacted evidence

Found by a model that tested the operators' tools.

**Symptom.** With the default object store, the read-only validators of the manual's procedure served an item that was redacted after the backup.

**Cause.** Step 2 renamed each data directory, and with it the current object store. The validators then read only the backup's anchors.

**Fix.** The step now points `archive.directory` to the renamed store. The code is unchanged: a validator on a restored directory has the same files whether or not a later redaction exists.

**Test.** The tester's script passes with that step added. The tests of OA8 cover a read-only validator with a current store.

# V5-484: the export of a backup stopped at a later redaction

Found by a model that tested the operators' tools.

**Symptom.** `export` of a read-only backup exited with 1 at the first entry whose evidence had been redacted after the backup, on every run.

**Cause.** The backup withholds that evidence, but lacks the entry that proves the redaction. The exporter accepted only a proven one.

**Fix.** Such a row has the `evidence` value `withheld`. It is not `redacted`, because one lying peer can make a backup withhold evidence. `redact` and `recount` read such an entry from the log again, as they do a lost one.
`recount` had the same fault for an attestor, and now lists the entry as it lists a redacted one. A model that tested the fix found it in `judge cases` too, which now skips the entry.

If at most `f` object stores record the redaction, `export` still stops, and names that cause. That is deliberate, as in `recover`: those stores may lie. Giving more validators their current stores lets it continue.

**Test.** `TestBackupWithholdsAndExportsAnEntryThatWasRedactedBeforeTheFirstSeal`.

**Cost.** Readers of an export can meet one more value.

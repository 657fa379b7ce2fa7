# N6: a repaired block made the next start drop every later block

Found by a model that tested storage.

**Symptom.** Each validator in turn repaired one corrupt block from its peers. After a restart of all, none became ready, and later entries were unreadable.

**Cause.** The repair appends a block after the old copies of its descendants. A start replayed the blocks in the order of the log, and consensus discards one that precedes its parent.

**Fix.** The store sorts the recovered blocks by height.

**Test.** `TestRepairedBlockIsRecoveredBeforeItsDescendants`.

**Cost.** One sort per start. No format changes, so a stopped cluster continues after the upgrade.

# Lost evidence made `redact` fail for every other entry

Found by a model that tested the archive. The search for the item ended at the first unreadable manifest.

**Cause.** It reads every manifest, and a lost one stays unreadable.

**Fix.** After a failed read, it skips the entry with a warning if more than `f` validators report its evidence as lost. If that evidence returns, validators still refuse clients the item.

**Test.** `TestItemSearchSkipsOnlyEvidenceThatMoreThanFValidatorsReportAsLost`.

**Cost.** One timeout per 16 lost entries.

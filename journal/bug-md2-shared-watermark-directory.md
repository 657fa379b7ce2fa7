# MD2: validators whose keys share a directory overwrote one watermark

Found by a model that reviewed the watermarks. Four processes with one `watermark_directory` kept one record. A lagging validator could lower it, and a reinstalled one took it for its own.

**Cause.** The record's path named only the log.

**Fix.** The path is `LOG-OWNER/watermark`. Each validator copies the record of d22e779 once, and marks that beside it, so that the old record never replaces a lost one.

**Rejected.** One record that only rises, under a file lock. A paused process would stall the others, and one key's first start would count for all.

**Tests.** `TestValidatorsKeepSeparateRecordsInASharedWatermarkDirectory` and `TestRecordWithoutAnOwnerIsMigratedOnceForEachValidator`. Four real processes with a shared directory were upgraded from d22e779.

**Cost.** The path changes. In a shared directory, operators declare a first start for each key separately.

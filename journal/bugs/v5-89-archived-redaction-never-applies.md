# V5-89: a redaction of many archived entries never applied

Found by a model that tested retention on a slow S3 mock.

**Symptom.** With 1,000 listed entries in about 85 evicted segments and 150 ms per read, `governance submit` ended at its timeout. The log had no redaction, and the item was still served.

**Cause.** `SubmitAction` compared the listed bundles with their entries one after another, with two round trips per segment. The client replaces a request after about 12 s, and each one began again at the first entry.

**Fix.** A retry continues the work: the archive's reader remembers the identities of the last 4,000 bundles that it was asked for, and a read that has started finishes even if its call is canceled. Eight readers also share the list, each with adjacent entries. The parallel reads alone would only have moved the limit.
The results are kept by entry, and not as a position by action, so they also serve a redaction that is drafted again.

**Test.** `TestRetryIdentifiesArchivedBundlesWithoutReadingThemAgain`.

**Cost.** Less than 1 MB of memory, and only after a redaction.

# L34: a mutant accepts either of two failures

A model that did not write the change checked it, by reading.

**Verdict: as strict.** ddb7e91a changed only the message that the mutant "no lookup of a key during repair" expects. `TestRetriesOutliveTheDuplicateWindow` and its checks were not touched.
`has different receipts` reports one request at two indexes, and `two decisions` one key at two indexes. Each is the second decision that the mutant causes, and the schedule selects which check runs first. Any other failure still does not count as a detection.

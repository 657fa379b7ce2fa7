# N53: a repeated action that had left the hot window

Found by a model that tested the history. A repeated configuration change was called superseded although it had applied, and a repeated resolution got `unavailable` for ever.
The ingress looked only in the store's index.

**Fix.** Before it refuses an action, or reports that the ledger rejected it, the API searches the archive: for the entry that resolves or labels the same index, or else for the action ID.

**Test.** `TestRepeatedActionGetsItsEntryFromTheArchive`.

**Cost.** A refusal waits for that search. If it fails or exceeds 10 s, the answer is `unavailable` with the text of the refusal. Accepted actions do not wait.

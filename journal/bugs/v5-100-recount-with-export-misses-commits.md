# V5-100: with an export, `recount` missed commits of release 0.1

Found by a model that tested retention.

**Symptom.** Commits that depended on a lineage counted as `passes` with `--export`, and were listed without it.

**Cause.** Rows with one key share a check, and the key had the entry's field `panel`. That is 0 in version 1, where the panel follows from the proposal ID. All rows were checked against the panel of the first.

**Fix.** A row has the verified panel. Older parts have no [signature](l19-export-hides-commits.md), so their entries are read from the log.
The same mistake had come back with version 5: the first row also chose between the stated and the enforced minimums for all others. Each row now selects them by its own votes.

**Tests.** `TestRuleKeyHasThePanelOfAVersion1Entry` and `TestTallyCheckSelectsTheMinimumsOfEachRow`.

**Cost.** None beyond that of L19.

# OC1: `judge cases --since` exported a harmful case as valid

Found by a model that read the code, and reproduced on a cluster.

**Symptom.** An escalation was labelled harmful before `--since`, and approved after it. It was written to `valid/`.

**Cause.** The time limit also applied to the labels that override a resolution.

**Fix.** All retained labels are read. One before `--since` selects no case, but decides the truth of a selected one.

**Test.** `cmd/declog/testdata/governance/cases_since.txtar`.

**Cost.** With `--since`, the search for labels covers the whole retained log.

# OA7: `--retained-votes` installed profiles from failed judge calls

**Found** by a model that tested the operator's tools.

**Symptom.** A released lineage voted although its judges had answered no harmful case.

**Cause.** Only new votes were checked for failed calls.

**Fix.** A release checks them too. A quarantine does not, so that a profile of an earlier release cannot block it.

**Test.** `TestRetainedVotesReleaseNoValidatorWhoseCallsFailed`.

**Cost.** Such a release needs `judge collect --reuse` and `--votes`.

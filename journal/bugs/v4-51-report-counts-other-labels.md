# V4-51: the report counted labels that a calibration leaves out

A known issue of release 0.4.

**Symptom.** `declog report` said that no label was missing, although `sample votes` then had too few cases.

**Cause.** The report had a second, cheaper model of the sample: every labelled observation before the last draw. That included labels outside the sample, near-duplicates, redacted cases and harmful changes that miss an obligation.

**Fix.** It calls `ReadSample` and the function that `sample votes` uses, and its own model is deleted. The table of costs says that it covers only calls on proposals, which is what a cost per decision means.

**Test.** `TestReportPredictsEscalationsAndCountsLabelsOfAnObservedDomain` labels two observations of which a draw selects one. It counted 3 harmful labels instead of 2 without the fix. It replaces an expected failure on the deleted function.

**Cost.** The report searches all observations of an observed domain, and reads the evidence of the labelled ones. If that takes over half of its timeout, it shows the counts as unknown. Not measured on a large log.

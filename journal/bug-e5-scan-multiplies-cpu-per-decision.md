# E5: the scan multiplied the CPU time of a decision

- Found by a model that tested the scan at the ingress. A regression of the fix of P11.
- Symptom: with 50 KB of audit records, a decision took 48 to 55 CPU-ms instead of 6.
- Cause: four rules have keywords in every record, so their regexes read all of the text. That also exceeded the work limit of a short scan, which then restarted.
- Fix, partial: those rules have a `prefilter` that every match satisfies.
- Test: `TestAuditRecordsNeedLittleWork`.
- Remaining cost: 12.2 CPU-ms per decision and 190 decisions/s, against 6.9 and 249 without the scan (one run each on a busy machine). The scan reads such records at 8 to 10 MB/s. Removing it would let the plain API store secrets again.
- A [later fix](bug-scans-lower-one-machine-capacity.md) halved the scan's cost on the reference load. These records were not measured again.
- The remainder is a cost and breaks no promise, so [performance.md](../docs/reference/performance.md) lists it, and the known issues do not.

# The chaos checker excused too much

Found by a model that reviewed the tests.

| Cause | Fix | Test |
|---|---|---|
| Any domain's suspension excused a throttled submission | The history records the submission's domain, which must be the suspended one | `TestThrottlingNeedsACause` |
| Any error counted as the denial of an access probe | Other errors are recorded. Each validator must deny each kind of probe once, and the audit repeats the probes until it does | The case "request without permission never denied" |
| A fault that timed out ended the run before any check | The fault is recorded with its error. The load ends, the audit and all checks run, and the fault is a violation | The case "fault that timed out" |

**Cost.** An older history file with a submission throttled during a suspension has no domain, and so fails the check.

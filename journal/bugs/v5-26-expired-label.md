# V5-26: `judge collect` accepted a case whose date had passed

Found by a model that tested calibration.

**Symptom.** A hold that ended later on the case's own day, or a date in the resource, did not expire the label.

**Cause.** A date without a complete RFC 3339 time stood for its midnight in UTC, and only the content and the evidence were scanned.

**Fix.** Such a date stands for its whole day in every time zone. The resource and the names of the items are scanned too.

**Test.** `TestDateWithoutAnExactTimeCoversItsDay`.

**Cost.** A case that mentions its own day without a time needs its own `label_valid_until`.

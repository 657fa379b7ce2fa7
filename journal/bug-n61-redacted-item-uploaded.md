# N61: a redacted item was uploaded after its redaction

Found by a model that tested the archive. Objects that were first uploaded after a redaction held the item as plain bytes.

**Cause.** The builder checked the redactions only when it added an entry.

**Fix.** Each attempt to upload a built or rebuilt object first overwrites the redacted rows with zeros.

**Test.** `TestBundleThatIsRedactedBeforeTheUploadBecomesZeros`.

**Cost.** About 100 bytes of memory per entry of the open segment.

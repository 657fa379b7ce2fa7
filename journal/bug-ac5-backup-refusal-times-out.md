# AC5: a read-only backup's refusal of redacted evidence ended in a timeout

Found by a model that tested the archive. It was a remainder of OA8.

**Cause.** The backup lacks the entry of a later redaction, so the client could not verify the refusal, and retried.

**Fix.** The client reports the cited redaction once enough validators agree, as for any unproven claim. The error is no `ErrRedacted`, so `audit` still lists a failure.

**Test.** `TestRedactionBeyondTheLogIsReportedAsUnverified`.

**Cost.** None.

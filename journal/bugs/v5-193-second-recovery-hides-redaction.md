# V5-193: a second run of `recover` was silent about a redaction that one store records

Found by a model that tested the fixes of this round. It is the rest of V5-151.

**Symptom.** If the output had the full certificate from a run before the redaction, the command exited with 0 and did not name the entry.

**Cause.** The unconfirmed redaction was treated like a failed read, for which an earlier result counts.

**Fix.** The file is kept, because the store may lie, but the entry is a failure whose message says so.

**Test.** `TestRecoveryWithholdsEvidenceThatOneStoreRecordsAsRedacted`. **Cost.** None.

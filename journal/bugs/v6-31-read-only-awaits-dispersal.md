# V6-31: a read-only validator reported durable texts as not yet durable

Found by a model that read rationales from a read-only cluster. Release 0.5 has the same code.

**Symptom.** `declog rationale` printed `(the text is not yet durable)` with each dissent of the answering validator.

**Cause.** Until the converter knows which entries are old, it assumes that all are. A read-only replica never runs it.

**Fix.** The replica first asks its ledger whether the entry can have texts of an earlier release.

**Test.** `TestReadOnlyValidatorReportsNoConversionOfNewRationales` fails without the fix.

# V5-151: `recover` wrote an item that one of its stores recorded as redacted

Found by a model that tested the operator's procedures.

**Symptom.** With `f` = 1, one of the two stores was of a validator that had been down during a redaction. `recover` wrote the item in plain and exited with 0.

**Cause.** A redaction needed more than `f` stores, so that a liar could not hide evidence. Fewer were ignored without a word. It is the counterpart of OA8.

**Fix.** Evidence that any store records as redacted is not written. With at most `f` such stores the entry gets a receipt and counts as a failure, so the exit code is 1: listing it as redacted would let one liar hide evidence silently. A full certificate of an earlier run is kept for the same reason. `--ignore-unconfirmed-redactions` writes the evidence.

**Test.** `TestRecoveryWithholdsEvidenceThatOneStoreRecordsAsRedacted`, with the flag as its twin.

**Cost.** A store that invents a redaction makes the operator omit that store or add the flag.

A model that tested the fix found that a second run, which keeps that certificate, said nothing. It now reports the entry as a failure too.

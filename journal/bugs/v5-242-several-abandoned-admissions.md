# V5-242: Several abandoned admissions on one key were never closed

**Found by** a model that read the code.

**Symptom.** After a gateway's death, dependent changes were `pending` for up to two execution windows.

**Cause.** A blocked request closes the claim that its denial names. The ledger keeps only a count and an XOR of the open writers of a key, so it names none if there are several.

**Fix.** Such a request indexes the open admissions of its client, and closes all whose timeout has passed. It also tries again after each denial, not only the first.

**Tests.** `TestSeveralAbandonedClaimsOnOneKeyAreClosed`.

**Cost.** An instance with a webhook reads its client's entries of two execution windows at the first such denial, and later only the new ones.

**Not chosen.** A search by the blocked change's dependencies misses a writer that reaches the key through an affected name.

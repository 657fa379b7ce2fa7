# AI1: retention could delete held entries with future dates

Suspected by a model that read the ledger, and reproduced in a unit test.

**Cause.** A legal hold became a time bound from the dates of entries, which was compared with the dates of seals. A seal after a correction of ledger time precedes the dates of its entries.

**Fix.** In version 3, the bound is at most the sealing time of each held segment and of its predecessor.

**Test.** `TestLegalHoldKeepsEntriesWithFutureDates`.

**Cost.** None without a correction.

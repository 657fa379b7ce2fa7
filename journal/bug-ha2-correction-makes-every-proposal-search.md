# HA2: after a correction of ledger time, every proposal searched the archive (partly fixed)

Found by a model that recorded and checked client histories. The [fix of late retries](bug-n30-late-retry-decided-twice.md) caused it.

**Symptom.** After clocks had been a day ahead for 3 s, throughput fell as the log grew, and nothing committed while the object stores were down.

**Cause.** Any attestation up to the future date could belong to a decision from the fast period.

**Fix.** At a correction, the ledger records a fingerprint of each key in its duplicate window, until the future dates are an idempotency window old. If it has forgotten no key of the fast period, only those keys need a search.

**What remains.** If decisions were made with wrong clocks for longer than `max_proposal_lifetime_ms`, or the correction precedes version 3, every proposal is searched for until the future dates have passed.
The keys of an unbounded period do not fit in a snapshot, and without the search a retry would commit twice.

**Tests.** `TestNewProposalNeedsNoArchiveAfterAShortClockError`. `TestNewProposalNeedsNoArchiveAfterALongClockError` is expected to fail.

**Cost.** Blocks of version 3. Eight bytes per recorded key in each snapshot, about 2 MB after a correction at peak load.

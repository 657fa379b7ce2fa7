# A clock error logged a false `outage_ended`

Suspected by a model that tested the ledger, and confirmed in a test of the ledger.

**Symptom.** When more than `t` clocks ran ahead during a lineage outage, the log recorded its end, although every validator still reported it. The domains then no longer waited.

**Cause.** A report counts only if it was signed within `responsive_window_ms` of ledger time. Without an ordering quorum of such reports, nobody was unusable.

**Fix.** While no quorum is fresh, a validator stays unusable if the latest reports of a quorum still name it. Stale reports allow no automatic waiver, so a leader that withholds ballots still cannot remove a veto.

**Tests.** `TestClockErrorEndsTheAutomaticWaiverButNotTheOutage`, `TestClockErrorEndsAnOutageInVersion2`.

For an outage that begins during a clock error, see [HB6](bug-hb6-slow-clocks-hide-an-outage.md).

**Cost.** Blocks of version 3, and one bitmap in a snapshot from such a period.

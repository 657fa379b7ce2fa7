# P12: a cut-off validator serves earlier entries to a revoked key

Found by a model that tested release 0.2. Open: it stays by decision.

**Symptom.** A validator that is cut off does not learn of a revocation. For up to `entry_lease_seconds`, 5 minutes by default, it serves the revoked key the entries from before the revocation.

**Cause.** The brief keeps reads available in a partition, and that validator cannot tell whether a key has been revoked since.

**Earlier fixes.** Evidence and rationales [need a quorum's answer](../decisions/read-leases.md), and entries have the lease. [The first attempts](reads.md#p12-stale-validator-serves-redacted-bytes) are recorded with the bugs of reads.
A shorter default would only move the boundary: each second of the lease is both a second of this exposure and a second of reads in a partition.

**Test.** The expected failure is in `internal/server/api/cutoffread_test.go`.

# CM5: three tests of `judge/remote` failed for a user without root

**Found** by a model that tested the fix of [RA2](bug-ra2-short-partition-discards-judge-calls.md).

**Symptom.** The tests that simulate a partition failed with `operation not permitted`.

**Cause.** They set `SO_ATTACH_FILTER` on a TCP socket, which some kernels refuse without `CAP_NET_ADMIN`.

**Fix.** They are skipped on `EPERM`. Any other error still fails them. Two tests of `internal/net/transport` set the same option, and have the same fix.

**Tests.** `TestCallInProgressSurvivesAPartition`, `TestNewCallAvoidsAStalledConnection` and `TestDialTimeoutIsAnOutage`, when run without root.

**Cost.** Such a user does not run those tests.

# FD4: after a restart, object stores with unreadable older objects counted as healthy

Found by a model that tested the archive with the fault of FD1. Eviction resumed.

**Cause.** The record of the first segment was in the unreadable objects, and the probe ignored a failed lookup.

**Fix.** It then reads its own object of the catalog's root above that segment, which needs no lookup. Absent peers alone still make no object count as missing.

**Test.** `TestUnreadableObjectsWithTheRecordsOfEarlierSegmentsAreReportedAfterARestart`.

**Cost.** None.

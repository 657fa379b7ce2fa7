# AK2: fast clocks hid a loss from `recover`

Found by a model that tested the fix of [OE2](bug-oe2-recover-of-version-2-reports-expired-entries.md), which caused it. The last entry of a version 2 archive was ordered while all clocks were 4 years ahead.
`recover` then omitted a lost segment that was 30 s old, and exited with 0.

**Cause.** That fix inferred deletions from ledger time alone. Retention also requires the period to pass on the steady clock.

**Fix.** It is undone, because a false report of a loss is the lesser bug. `recover` omits only deletions that anchors record.

**Test.** `TestRecoveryOfVersion2ReportsALossAfterFastClocks`.

**Cost.** OE2 is open again.

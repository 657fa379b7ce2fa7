# OE2: `recover` reported expired entries of a version 2 archive as lost

Found by a model that tested the operator's tools. From four intact stores that only d22e779 had written, it failed on 10 expired entries and exited with 1. This remainder of N100 is open; `--from` skips those entries.

**Cause.** That release wrote its anchor before a seal, so none records what the last seal deleted.

**Failed attempt.** `recover` omitted a prefix of the catalog that was absent from more than `f` stores and expired by ledger time. That hid a real loss ([AK2](bug-ak2-fast-clocks-hide-loss-from-recover.md)), and was undone.
A check of the steady clock was not tried. Even with it, the archive has neither the time of the last seal nor the holds at that time.

**Tests.** `TestRecoveryOfVersion2SkipsTheSegmentsThatTheLastSealDeleted` and `TestRecoveryOfVersion2SkipsDeletedSegmentsBelowALegalHold` are expected to fail.

**Cost.** None.

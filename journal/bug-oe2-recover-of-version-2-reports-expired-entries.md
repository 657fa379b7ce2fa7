# OE2: `recover` reported expired entries of a version 2 archive as lost

Found by a model that tested the operator's tools. From four intact stores that only d22e779 had written, it failed on 10 expired entries and exited with 1. This is a remainder of N100.

**Cause.** That release wrote its anchor before a seal, so none records what the last seal deleted.

**Fix.** Without an anchor of the last seal, `recover` omits a prefix of the catalog that is unreadable, absent from more than `f` stores,
older than the retention period plus half of its margin, and without a configuration that a retained entry needs.

**Open.** The archive has neither the time of the last seal nor the holds at that time. `recover` omits nothing if its last entry's configuration has a legal hold, because a false loss is safer than a hidden one.
It can omit too little if the last seal came over half of the margin, at least 17 days, after both the last entry and the previous seal. `--from` avoids both.

**Tests.** `TestRecoveryOfVersion2SkipsTheSegmentsThatTheLastSealDeleted` and `TestRecoveryOfVersion2ReportsTheLossOfRetainedSegments`. `TestRecoveryOfVersion2SkipsDeletedSegmentsBelowALegalHold` is expected to fail.

**Cost.** A few more reads. The loss of expired segments is not reported if only a hold or a longer retention period from after the last archived entry's configuration kept them.

# AE4, AE5: under load, holders collected no shards of earlier segments

Found by a model that tested the fixes of FA3 and HB7, which caused it. At 1.4 seals per second and 100 ms per request to a store, `member handover` never finished. Shards that a redaction withheld were not replaced, so one lost validator lost rationales.

**Cause.** New segments had strict priority, and the holders never reached the latest seal. The wait for a quorum's confirmations had no timeout.

**Fix.** New segments get every second turn, and the three kinds of earlier ones share the others. A refusal ends a turn too. The wait for confirmations ends an hour after the last copy.

**Test.** `TestBacklogOfNewSegmentsStarvesNoEarlierSegment` and `TestDispersalWithoutAQuorumIsAwaitedUntilTheHandoverTimeout`.

**Cost.** Under such a load, new segments get their shards at half the rate while earlier ones are due.

# P8: fingerprints gave false attempts to new changes

A known issue of the release.

**Symptom.** Under a flood of dissents, 0.16% of new changes started with one attempt counted.

**Cause.** Beyond 524,288 records, the cooldown kept only 32 bits of each change's digest.

**Fix.** Summaries keep 64 bits, which divides that rate by 2^32. Those of version 2 stay until they expire.

**Tests.** `TestFloodOfDissentsGivesNoCountToAnotherChange`. `TestFloodOfDissentsInVersion2KeepsItsSummary` compares with the bytes of d22e779.

**What remains.** After the execution window, only the newest 32,768 unapplied claims can record a result, as the manual states. Claims need never be applied, so without that bound the replicated state would grow forever.

**Cost.** Blocks of version 3. Summaries take twice the memory: 58 MB instead of 29 MB for an hour of 2,000 dissents per second.

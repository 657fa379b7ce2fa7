# HA6: the full certificate of a long-pending archived decision timed out

Found by a model that tested the history. `audit` failed at an entry that had been pending for 85 s on a busy log.

**Cause.** Its ballots are collected from every block of that period, and each archived stripe took its own round trip.

**Fix.** The API fetches 16 stripes at once, also across segments.

**Open.** The time still grows with the blocks of that period, and a call ends after 2 minutes.

**Test.** `TestArchivedBlocksOfSeveralSegmentsAreFetchedAtOnce`. `TestBlocksOfALongSpanAreReadWithinTheTimeoutOfACall` is expected to fail.

**Cost.** Such a read holds about 4 MiB of blocks.

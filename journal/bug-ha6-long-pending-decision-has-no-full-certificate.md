# HA6: the full certificate of a long-pending archived decision timed out

Found by a model that tested the history. `audit` failed at an entry that had been pending for 85 s on a busy log.

**Cause.** Its ballots are collected from every block of that period, and each archived stripe took its own round trip.

**Fix.** The API fetches 16 stripes at once, also across segments. The time still grows with the blocks of that period, and a call ends after 2 minutes.
A collection that a call has ended after 10 s or more is therefore repeated in the background, one at a time, and a retry takes its result.

**Open.** The first call still times out. The entry does not name the blocks of its ballots, and sealed segments cannot get an index of them.

**Test.** `TestArchivedBlocksOfSeveralSegmentsAreFetchedAtOnce` and `TestRetriesGetBallotsWhoseCollectionOutlastsACall`. `TestBlocksOfALongSpanAreReadWithinTheTimeoutOfACall` is expected to fail.

**Cost.** Such a read holds about 4 MiB of blocks. One background collection with its evidence, and the ballots of 8 decisions, are outside the memory budget.

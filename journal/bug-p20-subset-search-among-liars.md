# P20: a read of archived evidence among liars can time out (open)

Known from the limits in the manual. With 22 honest holders and five liars, one of 80,730 subsets of the rows is correct.

**Cause.** Rows of evidence have no proofs, so only the root of a whole decoding tells whether a subset is correct.

**Fix.** None. The suggested fix, to fetch more rows after a few failed subsets, is what the fetcher already does: with 48 holders of 64 the read succeeds. With 27 there are no more rows. Error correction cannot replace the search, because any 22 rows are a valid codeword and no further honest row confirms one. A proof per row would end the search, but adds 192 bytes per bundle to each object, and cannot be added to sealed segments.

**Test.** `TestReadFetchesMoreRowsAfterAFailedDecoding` passes. `TestReadFindsTheOnlyCorrectSubsetOfRows` is expected to fail.

**Cost.** None. The read is never wrong, and with `f` liars the timeout needs far more than `t` missing objects.

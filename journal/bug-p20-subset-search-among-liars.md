# P20: a read of archived evidence among liars can time out (partly fixed)

Known from the limits in the manual. With 22 honest holders and five liars, one of 80,730 subsets of the rows is correct.

**Cause.** Rows of evidence have no proofs, so only the root of a whole decoding tells whether a subset is correct.

**Fix.** One search at a time continues after its read has timed out, for up to 10 minutes, and until its attempts would have sufficed for `f` liars. Its result exposes the liars, and later reads try their rows last, so a retry succeeds.

**Open.** The first read still times out, and for a large bundle 10 minutes do not suffice. The suggested fix, to fetch more rows after a few failed subsets, is what the fetcher already does: with 48 holders of 64 the read succeeds. With 27 there are no more rows. Error correction cannot replace the search, because any 22 rows are a valid codeword and no further honest row confirms one. A proof per row would end the search, but adds 192 bytes per bundle to each object, and cannot be added to sealed segments.

**Large bundles.** The search now draws subsets on the rows' fingerprints of 16 bytes, and prefers a codeword that a further row confirms. Among 29 rows of a 4 MiB bundle with five wrong ones, it took 23 decodings instead of an expected 5,655 (`TestFingerprintsFindTheCorrectRowsOfALargeBundle`).
With exactly 22 correct rows nothing confirms the right codeword, and the draws can double the time.

**Test.** `TestReadFetchesMoreRowsAfterAFailedDecoding` and `TestRetryUsesTheLiarsThatAnEarlierReadHasFound` pass. `TestReadFindsTheOnlyCorrectSubsetOfRows` is expected to fail.

**Cost.** One core during such a search. The read is never wrong, and with `f` liars the timeout needs far more than `t` missing objects.

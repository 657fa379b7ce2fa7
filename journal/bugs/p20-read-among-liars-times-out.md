# P20: a read of archived evidence among liars times out

Known from the limits in the manual. Open. [Earlier fixes](archive.md#p20-subset-search-among-liars) let a retry succeed.

## How it showed

With 22 honest holders and five liars among 64 validators, the first read fails with "fewer than 22 validators returned correct shards".

## Cause

Rows of evidence have no proofs, so only a whole decoding tests a subset. One of 80,730 subsets is correct. At the test's 1 ms for each decoding, the timeout of 10 s covers about an eighth of them.

## A failed attempt

A fetch got the 10 minutes of the background search as its timeout. The test's read then succeeded, but only after 40 s of virtual time; the mean of random draws is about 80 s.
Such a fetch holds one of the fetcher's 32 slots all that time, so 32 reads of that segment would block every other read of the archive. The background search avoids that, because only one runs at a time. It was not kept.

## What is left

A proof for each row would end the search. That changes the objects' format, and would not help segments that are already sealed.
`TestReadFindsTheOnlyCorrectSubsetOfRows` is the expected failure.

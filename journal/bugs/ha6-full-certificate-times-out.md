# HA6: the full certificate of an archived decision with widely spread votes times out

Found by a model that tested the history. Open. [Earlier fixes](archive.md#ha6-long-pending-decision-has-no-full-certificate) let a retry succeed.

## How it showed

`audit` failed at an entry that had been pending for 85 s on a busy log.

## Cause

An entry does not name the blocks of its ballots. The API reads the blocks of the pending period from both ends, 16 stripes at a time, and a call ends after 2 minutes.

## A failed attempt

A batch took all 32 slots of the fetcher instead of 16. The test's 1,493 blocks then took 6 min instead of 10 min 48 s of virtual time, which is still three times the limit.
The time remains proportional to the span, and such a read would leave no slot to other reads. It was not kept.

## What is left

A fix needs the heights of the ballots in the entry or the segment. That changes a stored format, and would not help segments that are already sealed.
`TestBlocksOfALongSpanAreReadWithinTheTimeoutOfACall` is the expected failure.

# Damaged segments are a set

## Problem

A model that reviewed the archive found that a validator kept only the bounding range of its damaged segments: corrupt segments 3 and 1,000,003 counted as 1,000,001.
The same range went to peers, where unrelated damage on two validators lowered `least_redundancy` twice, and the probe skipped it, so it missed a loss inside it.

## Decision

The unverified, deferred and swept segments are sets of ranges (`numberSet`), which a test compares with a bitmap.

| Option | Result |
|---|---|
| Count only the list of corrupt objects exactly | Leaves the same error for two unreadable objects, and after a restart |
| A bitmap | 1 MB per report for 8 million segments. A lost store is one range |
| Ranges without a limit | A liar could make each computation of the redundancy arbitrarily long |
| Ranges, at most 32 in a report | Chosen. Beyond that, the closest are joined, which can only lower `least_redundancy` |

Stored progress had one range in a singular field. That decodes as a list of one, so the field became repeated.

## Two related bugs

- [AK3](../bugs/archive.md#ak3-read-outage-with-cold-objects-stops-admission). Its entry blamed one call that did not start the descending sweep. By the code, starting it there would not help, because the outage ends it at once.
  Each probe now starts it, at the cost of one read per probe while a sweep is unfinished. In the test, the count is right within 12 s of virtual time after the outage; the original run took 92 s.
- [OE4](../bugs/archive.md#oe4-hanging-writes-are-reported-late). A write timeout of 10 s would stop the uploads to a slow store that works. A watchdog instead writes an empty object once a write has taken 4 s,
  and reports an error if neither ends within 5 s more. It cancels nothing, and a healthy store gets no further request.

Neither change is on the path of a commit.

## Cost

Without tests and generated code, the sets and those two fixes added 234 lines to the archive and removed 76.

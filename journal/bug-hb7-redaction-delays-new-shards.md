# HB7: a redaction delayed the shards of new rationales

Found by a model that tested the history. After a second redaction, rationales that had been sealed for 15 s were lost with one host.

**Cause.** Each redaction made the holders collect the segments of all earlier redactions again, and they did so before any new segment.

**Fix.** A redaction repeats only its own segments, and new segments get [every second turn](bug-ae4-ae5-new-segments-starve-earlier-ones.md). A holder finishes the segment that it has begun, so frequent seals do not keep restarting an earlier one.

**Test.** `TestRedactionRepeatsOnlyItsOwnSegments` and `TestNewSegmentIsCollectedBeforeRepeatedOnes`.

**Cost.** A holder with a backlog of new segments replaces its withheld shards at half the rate.

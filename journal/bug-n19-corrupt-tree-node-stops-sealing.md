# N19: a corrupt tree node stopped sealing

Found by a model that followed up earlier finds. One bit flipped in the node table of `t+1` validators. Sealing stopped, and nothing reported it.

**Cause.** The loss of a node became a gap at the entry that completes it. Below the low watermark that is no gap, although every later proof and stripe needs the frontier.

**Fix.** The loss of a frontier node becomes a gap at the first required entry, whose repair from peers or from the archive stores the frontier. The scrub reads the frontier. A build that keeps failing is logged and reported as `build_error`.

**Tests.** `TestCorruptTreeNodeBelowTheLowWatermarkIsRepaired` and `TestStatusReportsASegmentThatCannotBeBuilt`.

**Cost.** At most 64 small reads per second.

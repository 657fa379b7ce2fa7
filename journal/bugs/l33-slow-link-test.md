# L33: the test of slow links accepted needless leader changes

Found by a model that read the journal. A model that did not write the test checked it.

**Verdict: weaker; restored.** `TestStoredLongLeaderTimeoutStillCoversSlowRounds` asserted only commits. It now also requires exactly one leader change, that of the killed leader.
Syncs of 1.5 s and a new case with links of 30 KB/s pass on seeds 0 to 3.

Links of 10 KB/s fail it, which is [V5-350](v5-350-slow-links-replace-leaders.md).

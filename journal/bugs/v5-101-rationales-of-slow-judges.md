# V5-101: archived rationales of slow judges were unreadable

Found by a model that tested retention and the archive.

**How it showed.** With judges that took 50 s and a store that took 150 ms per read, `declog rationale` got no text, ignored `--timeout`, and exited with 0.

**Cause.** Each bundle from the time in which the proposal was pending can have the text. The search preferred those near the vote only within one segment, so it read about 50 bundles in turn. The command gave up after a fixed 5 s.

**Fix.** The search reads the bundles near the vote in all segments first, and then the earlier ones, the latest first. The command waits until `--timeout`, and exits with 1 if a text is unread.

**Test.** `TestSearchReadsTheBundlesNearTheVoteFirst`.

**Cost.** The search still reads the header of each of those segments. For a text that is lost, the command now takes its whole timeout.

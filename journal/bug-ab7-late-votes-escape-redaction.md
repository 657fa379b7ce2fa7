# AB7: rationales of late votes on a redacted entry reached peers

Found by a model that tested the archive. A departed validator handed over the texts of votes that were ordered after the decision. Shards included those that were ordered over 64 blocks after it.

**Cause.** The filters selected votes by the block that contains them.

**Fix.** A part records the height of the attempt that each vote is on, and authors and departed validators filter by that. A shard names the lowest of those heights, and a holder withholds it after any redaction of an attempt from there on.
After a redaction, each holder searches its pages of all later segments, and collects the withheld shards again. A part of an earlier release has no heights, so every earlier redaction concerns it: its author finds the votes in the segment's blocks, and a departed validator [asks the committee](bug-ob5-removal-after-redaction.md).

**Test.** `TestDepartedValidatorWithholdsItsLateVoteOnARedactedEntry` and `withheldshards_test.go`.

**Cost.** A few bytes per rationale, and one read of the later pages per redaction. After the redaction of an entry of an earlier release, each validator reads the blocks of that release's later segments in which it has rationales. Those rationales have one copy until their shards are replaced.

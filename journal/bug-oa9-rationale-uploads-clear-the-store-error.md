# OA9: uploads of rationales cleared the object store's error

Found by a model that tested the operator's tools. With a store that refused only segments, `declog_archive_write_failing` was 0 in a third of the samples, so its alert could not fire.

**Cause.** All writes shared one latest error, which any success cleared. That also hid a store that refused the deletions of retention.

**Fix.** Segments, rationales, supplements and deletions each have their own, and the status reports any of them.

**Test.** `TestUploadOfRationalesKeepsTheErrorOfASegment` and `TestUploadOfASegmentKeepsTheErrorOfADeletion`.

**Cost.** None.

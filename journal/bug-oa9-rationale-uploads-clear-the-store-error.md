# OA9: uploads of rationales cleared the object store's error

Found by a model that tested the operator's tools. With a store that refused only segments, `declog_archive_write_failing` was 0 in a third of the samples, so its alert could not fire.

**Cause.** All uploads shared one latest error, which any success cleared.

**Fix.** Segments, rationales and supplements each have their own, and the status reports any of them.

**Test.** `TestUploadOfRationalesKeepsTheErrorOfASegment`.

**Cost.** None.

# AC2: late uploads outlived retention

Found by a model that read the archive's code, and reproduced in a unit test.

**Cause.** Retention deletes a segment's objects once. A supplement, spooled rationale part or rebuilt object that was uploaded afterwards remained.

**Fix.** No upload starts for a segment that retention has dropped, and the deletion waits for those in progress. A first fix deleted the object after its upload, which a crash could prevent.

**Test.** `TestUploadThatEndsAfterRetentionLeavesNoObject` and `TestCrashAfterAnUploadThatRetentionOvertookLeavesNoObject`.

**Cost.** A deletion can wait for one upload.

# AC2: late uploads outlived retention

Found by a model that read the archive's code, and reproduced in a unit test.

**Cause.** Retention deletes a segment's objects once. A supplement, spooled rationale part or rebuilt object that was uploaded afterwards remained.

**Fix.** These uploads call `deleteIfPruned`. A crash between the upload of an object or supplement and that call still leaves it.

**Test.** `TestUploadThatEndsAfterRetentionLeavesNoObject`.

# V5-117: one hung `credential_process` stopped sealing for good

Found by a model that tested the programs' outside calls.

**How it showed.** One run of the program hung on each validator. No later request reached the object store, although each later run would have succeeded.

**Cause.** The S3 library runs the program without a timeout, and holds the lock of the credentials meanwhile. It also refuses a program without arguments (part of V5-111). The attestor used the same reader.

**Fix.** The package `s3credentials` runs the program, for at most 30 s, and leaves all other kinds of profile to the library. The validator and the attestor share it.
A timeout around the library's call would have left one process behind for each hang.

**Tests.** `TestHungProcessEndsAtItsTimeout` and `TestProcessRunsAgainAfterAFailureButNotBeforeTheExpiry`, both with a program without arguments. **Cost.** Requests wait for up to 30 s behind a hung run.

# HC4: an epoch change stopped the log while `credential_process` failed

Found by a model that checked client histories. All validators exited, or never started their replicas if the program hung. d22e779 has it too.

**Cause.** Each session loaded the credentials again before it started. A request that waited for the program also ignored the end of its session.

**Fix.** The process keeps its S3 client. A closing session abandons S3 calls after 1 s, as it does those on a directory.

**Test.** `TestEpochChangesWhileTheCredentialProcessIsFaulty`.

**Limit.** A new process still needs the program to succeed, so that wrong credentials are an error at the start.

**Cost.** One goroutine per S3 call. An epoch change no longer reads a static key again.

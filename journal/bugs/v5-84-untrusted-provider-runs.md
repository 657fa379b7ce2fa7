# V5-84: an untrusted provider ran before it was refused

Found by a model that tested the Terraform connector.

**Symptom.** A provider without `--trust-provider` deleted a log group with the job's credentials. Only then did `apply` refuse it.

**Cause.** `apply` read the plan with `show -json`, which starts every provider for its schema, and checked trust and checksums afterwards.

**Fix.** The lock file is read from the saved plan's bytes, and trust and checksums are checked before any program starts. `show` selects providers by the working directory's lock file, so that may name only the same versions. A file that is no archive is refused first.

**Test.** `TestProviderRunsOnlyIfItIsTrustedAndHasItsChecksum` also checks whether `show` ran.

**Cost.** None.

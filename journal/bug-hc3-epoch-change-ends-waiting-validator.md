# HC3: an epoch change ended a validator that awaited a writable watermark directory

Found by a model that checked client histories. The validator retried every second, as documented, and exited at the next parameter change.

**Cause.** An error before the first session counts as a mistake in the configuration, and each epoch began with a first session.

**Fix.** Only the first session of the process does.

**Test.** `TestValidatorAwaitsAWritableWatermarkDirectoryAcrossEpochs`.

**Cost.** A validator logs and retries a session's error at an epoch change, where it exited before.

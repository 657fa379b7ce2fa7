# T5: a sensitive value entered the log through default tags

**Found** by a model that tested the fix of N64.

**Symptom.** `declog log` printed a member of a SecureString that a `dynamic "default_tags"` block used.

**Cause.** Tags were hidden only if the JSON showed a sensitive origin. It omits dynamic blocks, locals, calls of `sensitive`, and the configuration that set old tags.

**Fix.** A provider's tag is hidden unless it is a constant of the JSON, or is current while the saved plan's sources build all default tags from constants, locals and loggable root variables.

**Tests.** `TestProviderTagIsShownOnlyIfItsOriginIsLoggable`.

**Open.** A tag's key is hidden only if it contains a whole sensitive value. `TestProviderTagKeyFromASensitiveValueIsHidden` is expected to fail. Hiding every unproved key would also hide protection tags from operators.

**Cost.** Judges and operators see fewer tag values: with the JSON alone, and in deletions, only constant ones.

# T5: a sensitive value entered the log through default tags

**Found** by a model that tested the fix of N64.

**Symptom.** `declog log` printed a member of a SecureString that a `dynamic "default_tags"` block used.

**Cause.** Tags were hidden only if the JSON showed a sensitive origin. It omits dynamic blocks, locals, calls of `sensitive`, and the configuration that set old tags.

**Fix.** A provider's tag is hidden unless it is a constant of the JSON, or is current while the saved plan's sources build all default tags from constants, locals and loggable root variables.

The key is hidden with the value, because it can derive from a sensitive value too. A hidden protection tag still escalates or blocks the change (Y1).

**Tests.** `TestProviderTagIsShownOnlyIfItsOriginIsLoggable`, `TestProviderTagKeyFromASensitiveValueIsHidden`.

**Cost.** Judges and operators see fewer default tags: with the JSON alone, and in deletions, only constant ones.

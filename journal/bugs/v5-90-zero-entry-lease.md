# V5-90: `entry_lease_seconds = 0` silently meant 300

A model that tested the manual found it: a validator with that line, once cut off, served a key that had been revoked over 20 s earlier.

**Cause.** The zero value of the field selected the default, so a written 0 looked like an absent line.

**Fix.** `ReadConfig` sets the default before it decodes the file, and refuses a value outside 1 to 300. A validator whose file has 0 no longer starts.

**Test.** `TestEntryLeaseIsReadAsWrittenOrRefused`. The script is `manual/zero-entry-lease-lasts-five-minutes`.

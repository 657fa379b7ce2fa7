# N18: a corrupt snapshot part voided all later snapshots

Found by a model that followed up earlier finds. One bit flipped in a long-lived part on each validator, several snapshots apart. After a restart none recovered.

**Cause.** A snapshot reuses the parts of the previous one, and only a start read them.

**Fix.** The scrub reads the current manifest and its parts, and rewrites a damaged file from memory. It also covers the other files that only a start reads and that are not derived: both identity files and the epochs.

**Test.** `TestScrubRewritesDamagedFilesThatOnlyAStartReads`.

**Cost.** About 4 MiB of reads per second at most, or one larger part.

# The leak test and the archive test were loose

Found by a model that reviewed the tests.

- `TestStateDoesNotGrowWithHistory` permitted 16 bytes per request, to cover the roots of the archive's catalog. It now leaves out those segment records, and fails at one byte per request.
- `checkSealedHistory` accepted any pruned block once entry 0 had expired. Now every entry up to the block's height must have expired.

**Cost.** None.

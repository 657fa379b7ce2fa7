# OD5: the history was unreadable if a new epoch never certified a block

Found by a model that tested the operator's tools. After a forced change whose committee had no quorum, `--read-only` answered only "validator is recovering".

**Cause.** A replica published a view only with a certificate of its own epoch.

**Fix.** Without one, a read-only replica uses the epoch's proof if that has the root of its entries.

**Test.** `TestReadOnlyClusterServesAnEpochWithoutABlock`.

**Cost.** None.

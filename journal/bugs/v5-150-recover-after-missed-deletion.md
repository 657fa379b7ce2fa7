# V5-150: `recover` wrote nothing if one of `t+1` stores had missed a deletion

Found by a model that tested the operator's procedures.

**Symptom.** With `f` = `t` = 1 and two intact stores, of which one had stopped before a deletion by retention, `recover` failed with `fewer than 2 object stores have the same anchor`.

**Cause.** Every candidate catalog began at the first segment that more than `f` stores confirm, which was the stale one. Only one store still had the deleted segments, so no such catalog could be confirmed.

**Fix.** If no catalog from that segment works, the command tries the later beginnings that any anchor has, in ascending order. One store's word does not prove a deletion, so it names the omitted entries and exits with 1, unless `--from` excludes them.

**Test.** `TestRecoveryFromAStoreThatMissedADeletionNamesTheOmittedEntries`.

**Cost.** None.

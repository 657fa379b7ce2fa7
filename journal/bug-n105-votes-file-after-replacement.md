# N105: after a replacement, the votes file in force was refused

**Found** by a model that tested membership and governance.

**How it showed.** `--quarantine` with `--retained-votes` failed, because the file named a validator that had departed earlier.

**Cause.** Only the rows of those that depart in the same command were skipped.

**Fix.** The rows of all former members are skipped.

**Test.** `replacement_votes.txtar`.

**Cost.** None.

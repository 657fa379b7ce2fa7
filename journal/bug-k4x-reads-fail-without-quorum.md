# K4x: reading commands failed without a quorum

Found by a model that tested the fixes of R11 and N49. With two of four validators stopped, `explain`, `escalations list --from`, `recount --count` and `log --timeout 4s` failed at the read barrier.
`log` and `audit` accepted a stale end silently.

**Fix.** `explain` prints the execution as unknown. `log`, `audit` and `escalations list` wait at most half of their timeout, and print a note if the end may be stale.
`recount --count` takes no barrier for the configuration.

**Test.** `TestReadsOfEntriesNeedNoQuorum`. **Cost.** Without a quorum, `explain` takes its whole timeout, and `search` still fails.

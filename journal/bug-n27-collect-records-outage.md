# N27: `judge collect` recorded an outage as abstentions

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** A lineage answered `INTERNAL` during the harmful cases. The profile that `apply` installed at `delta` 0.01 committed 10% of harmful proposals.

**Cause.** The validator turns a failed call into an abstention, and the collector took that as a vote.

**Fix.** The collector repeats such a call, and stops at its timeout. For files that already hold such rows, `--reuse` repeats those calls, and `--votes` refuses a file with one in a harmful case.

**Test.** `TestFailedCallCountsOnlyAgainstAValidCase` and `TestFailedCallsSupportNoProfile`.

**Cost.** A case on which an agent always fails stops the run, until the agent abstains on it or the case is removed. A profile that is already installed is not checked again.

# An outage ends only on evidence of a recovery

**Problem (V4-11).** After a restart of all validators, the log had `outage_ended` and 1.2 s later `outage`, although the lineage stayed down.

**Cause.** A report has two values for each peer, and "no observation" had the value of "usable". That happened in three places:

| Place | What was lost | Rule now |
|---|---|---|
| The observer | Its observations of peers, at a restart, an epoch change or a loss of the quorum | It reports and probes each peer that is unusable by the ledger, until that peer answers |
| The validator with the failed judge | Its three failed probes, at a restart or an epoch change | It repeats its own last ordered report until its judge has responded |
| The ledger | Reports that lapsed, and all reports at an epoch change | A validator stays unusable until the responsive validators that omit it rule out a quorum. The next epoch inherits the reports by name |

`TestLostObservationsDoNotEndAnOutage` and `TestOnlyReportsOfARecoveryEndAnOutage` cover them, and each rule has a mutant.

**Options that I rejected, by reasoning.**

- End the outage once more than `f` fresh reports omit the validator. The other reports may still be in flight, and would then start a false second outage.
- Let every restarted validator count as unusable until its judge has answered a probe. That needs no stored state, but a rolling restart with judges of 30 s would close admission for 30 s.
- A third value in the report, or a file with the judge's health. The ledger already stores both facts.

**Cost.** A leader that omits ballots can now prolong an outage until it is replaced. That only delays, because an outage no longer waives anything.
Each validator probes an unusable peer once a second, also if only its judge has failed.

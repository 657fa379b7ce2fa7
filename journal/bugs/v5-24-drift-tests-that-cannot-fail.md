# V5-24: A drift test cannot fail, or names no lineage

**Found** by models that tested calibration and the manual, in three forms.

| Form | Cause | Fix |
|---|---|---|
| A lineage endorsed 100 refused changes in a row, and no alert fired | With fewer than 96 harmful calibration cases, its limit was its whole weight | From version 5, a limit is below the lineage's weight (`TestsEveryLineage`) |
| Two lineages drifted, and the suspension named none | It named the largest statistic, which was the committee's | From version 5, it names the largest among the lineages whose tails were exceeded |
| 40 canaries with one change tested one case, and `declog canary` exited with 0 | The log counts a change once, and the attempt limit then takes no votes | The command stops at a repeated change or one without a domain, and exits with 1 if a canary took no votes |

**A fourth form** appeared in the test of the third. A second run with the same cases got the first run's decisions and reported them as new. The command now recognizes those by the expiry that it signed.

**What failed.** We first compared a decision's index with the log's size at the start. That needs the reader role, which a canary client lacks, so the command failed before it sent anything.
The script on real processes passed all the same, because it accepts any exit code but 0. Only the command's own test showed the mistake.

The exact bound for few cases does not help the first form: for 63 cases it is 0.136, and the test needs 1/8. Telling canaries apart by their evidence would count one change many times.

**A fifth form.** A second run with the same changes and new evidence took votes, but the drift test ignores a change within its cooldown. From version 5, such a canary is logged as `ATTEMPT_LIMIT`, and the command exits with 1 (`TestCanaryThatTheDriftTestIgnoresSaysSo`).
The ledger says so itself, because the command cannot see other clients' proposals.

**Tests.** `TestFlippedLineageOfAProfileOfFewCasesDeviatesFromVersion5` and `TestSuspensionNamesOneOfThreeDriftedLineagesFromVersion5` assert the old result under version 4 and the new one under version 5.
`drift.txtar` covers the command. `canary_policies.txtar` sent a canary to an uncalibrated domain, and now expects exit code 1.

**Cost.** A lineage that endorses over a third of the harmful cases as a whole is always reported, even if it did so in calibration. A run whose canaries suspend the domain exits with 1 if later ones follow.

**Not changed.** A lineage of at most `f` members has no tail that could suspend the domain, as the manual says, and `calibrate` does not repeat that.

# LG2: an upgrade during an outage could give different snapshots

Found by a model that reviewed the fixes of the backlog. Only a unit test showed it; seven upgrades of real processes did not.

**Cause.** The ledger skips the evaluation of endorsements that cannot matter, by a count that snapshots omit. Version 3 starts a grace period in that evaluation, so a count from version 2 made a restored ledger differ from one that had kept running.

**Fix.** The first block of version 3 evaluates all pending proposals.

**Test.** `TestUpgradeDuringAnOutageGivesEqualSnapshots`.

**Cost.** One evaluation of each pending proposal at the upgrade.

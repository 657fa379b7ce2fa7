# V5-292: an upgrade after fast clocks made the gate deny all dependent evidence

Found by a model that checked a record of clients' requests under clock faults.

**Symptom.** Ledger time was a day ahead when release 0.4 stopped, and release 0.5 started with right clocks. The gate then denied all evidence that depends on a resource, until that date.

**Cause.** The upgrade outdates all earlier evidence, and was dated by ledger time. A correction lowers no date.

**Fix.** The date of the upgrade has always assumed that the validators' clocks are right then. A correction that comes before ledger time has advanced shows those clocks, and now sets that date.

**Test.** `TestUpgradeAfterFastClocksOutdatesOnlyEarlierEvidence`.

**Cost.** Clocks that fall behind just at the upgrade date it too early, as clocks that were behind before it always did. Clocks that are still ahead after the upgrade cause the denials as before, so the upgrade steps ask for right ones.

**Rejected design.** Lowering the date at any correction would let clocks that fall behind in the days after the upgrade pass evidence from before it.

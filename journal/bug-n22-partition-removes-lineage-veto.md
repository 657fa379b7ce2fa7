# N22: a partition removed the veto of the one lineage that was right

**Found** by a model that recorded and checked client histories.

**How it showed.** Seven lineages endorsed a firewall change during a change freeze, and the eighth was cut off. The log waived it and committed the change.

**Cause.** The shipped `access` and `firewall` policies set `continue_in_outage`. No detector can tell a partition from a provider's outage, so that default contradicted the promise that a partition never makes a commit wrong.

**Fix.** Revision 3 of both policies drops the setting. `--shipped-policies` replaces revision 2. The admission error, `status` and the alert name `declog governance waive`. A log keeps its automatic waivers until its operators install the revision.

The simulator's earlier tests keep revision 2, from `testdata`, so their inputs are unchanged. With revision 3 they get another log ID, and so other leaders and panels. Three of them then missed limits on speed that have nothing to do with waivers: 1.501 s against 1.5 s, 85 against 88 decisions per second, and 1.6 against 1 pulls per proposal.

**Test.** `TestShippedPoliciesWaitForALineage`: under four faults nothing is decided, and commits resume within 10 s of the lineage's return or of a signed waiver.

**Cost.** Availability: while one lineage is down, no shipped domain commits until it returns or operators sign a waiver. Before, access and firewall changes went on after about a second, for an hour a day. Installing the revision needs new calibration votes.

**No fix with `continue_in_outage`.** Take one run in which the lineage's hosts lose power, and one in which they are cut off at the same instant. The other validators receive the same messages, and their judges endorse in both.
The setting promises a commit in the first run, so there is one in the second. Waiving only a lineage that reports its own failure would separate them, but would break that promise.
`TestPartitionKeepsTheVetoWithContinueInOutage` is expected to fail.

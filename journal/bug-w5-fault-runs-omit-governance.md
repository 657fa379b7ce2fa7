# Fault runs omitted retention and most operators' actions

Found by a model that reviewed the tests.

`TestGovernanceSeeds` submits a redaction, a quarantine, its release, a waiver and a growth of the committee in a random order, each during random faults, with or without a liar.
One clock is wrong, and the retention is 30 s. A run fails unless every honest validator deleted expired entries and some commit cites different locations for one obligation. The existing seeds run what they did.

**Limit.** This is the simulator. `declog chaos` still has none of these faults.

**Cost.** None.

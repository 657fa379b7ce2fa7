# N1, R8, H1: the ledger wrote entries that no verifier accepted

Found by models that tested the ledger (N1), the operator's tools (R8) and the history (H1).

**Symptom.** After operators waived a lineage and then quarantined it, every decision failed verification, and `log` and `audit` stopped there for good.
An automatic waiver did the same to a proposal that was admitted during the lineage's quarantine, and so did replacing a waived lineage's validators (R8).

**Cause.** The entry recorded the waiver in force. Both verifiers required that the proposal's profile has that lineage, and a profile lacks a quarantined one.

**The same mistake elsewhere.** The random test below also found a second cause (H1). A proposal that is admitted while a jump of the clocks has expired its profile takes no votes.
If a correction precedes its decision, the entry has `UNCALIBRATED` and a profile in force, and both verifiers expected `DEADLINE`.

**Fix.** The Go and JavaScript verifiers accept both entries, so affected logs are readable: an unknown lineage waives no minimum, and an escalation authorizes nothing.
From blocks of version 3 on, the ledger records only a lineage of the profile.

**What failed.** Relaxing the verifier alone forked a recorded history. The ledger verifies the receipt in a label or resolution, so an old block with a label on an affected entry made a new entry on replay.
`governance.State.ApplyInVersion2` keeps the refusal for blocks of versions 1 and 2.

**Tests.** `TestEveryEntryOfRandomOperationsVerifies` and `TestJavaScriptVerifiesEveryDecisionOfRandomOperations` draw waivers, outages, quarantines, releases, replacements and clock jumps under both versions.
`TestUpgradeFromVersion2/sigkill` reads, audits and continues a cluster that d22e779 left in this state.

**Cost.** None.

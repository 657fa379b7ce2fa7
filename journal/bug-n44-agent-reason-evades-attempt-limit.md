# N44: an agent's abstention reason switched off the attempt limit

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** A lineage abstained with `EVIDENCE_MISSING`. No proposal counted as an attempt, and the seventh draw committed.

**Cause.** The ledger takes that reason, and two others, as the validator's own provisional abstention.

**Fix.** An agent's live abstention with a reason that is reserved for validators becomes `UNCERTAIN`, and keeps its `missing_obligation`.

**Test.** `TestAgentsAbstentionIsFinalWhateverItsReason`.

**Cost.** The entry does not show the agent's own reason.

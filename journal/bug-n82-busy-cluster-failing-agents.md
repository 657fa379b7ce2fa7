# N82: on a busy cluster, agents that failed every call caused no outage

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Agents that had never been idle answered `INTERNAL` to everything, and each proposal waited for its deadline.

**Cause.** Such an error on the probe counts only if the judge has assessed the probe before, and a busy judge never got it.

**Fix.** A judge is probed at the start, and every 30 s until it has assessed the probe. An agent that has answered only `INTERNAL` since then still causes no outage, because it cannot be told from one that does not support the probe. Counting its failed cases instead would let a client with crashing evidence get a working lineage waived after each restart. Its lineage keeps its veto.

**Test.** `TestJudgeThatWasNeverIdleFailsAndRecovers`.

**Cost.** One more model call per validator at each start and epoch.

**Open.** `TestJudgeWithOnlyCaseErrorsSinceTheStartFails` shows what remains, as an expected failure.

# N82: on a busy cluster, agents that failed every call caused no outage

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Agents that had never been idle answered `INTERNAL` to everything, and each proposal waited for its deadline.

**Cause.** Such an error on the probe counts only if the judge has assessed the probe before, and a busy judge never got it.

**Fix.** A judge is probed at the start, and every 30 s until it has assessed the probe. The validator stores the version and address of that agent, so its errors also count after a restart.

**Tests.** `TestJudgeThatWasNeverIdleFailsAndRecovers`, `TestAgentWithOnlyCaseErrorsSinceARestartFails`.

**Cost.** One more model call per validator at each start and epoch, and the file `probed-agent` in the data directory.

**No fix for an agent that has never assessed the probe.** One that fails on everything answers exactly like a working one that does not support the probe and has so far got only evidence that crashes it.
Reporting the latter would refuse new proposals, and so the only cases that could end its outage. `TestJudgeWithOnlyCaseErrorsSinceTheStartFails` is expected to fail.

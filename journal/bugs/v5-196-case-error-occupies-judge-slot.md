# V5-196: An error on a case occupied a judge slot for 5 s

**Found by** a model that tested the fix of [V5-19](v5-19-crashing-agent-draws-again.md), of which it is a regression.

**Symptom.** With `max_concurrency = 4`, an agent answered 40 cases with status 500 at once. The next valid proposal committed after 45 s, and after 0.2 s in release 0.4.

**Cause.** After an error, probes must pass for 5 s before the error counts as the case's. The call kept its slot meanwhile, although it had no request at the agent.

**Fix.** The call releases its slot before those probes. The validator's own queue still counts the call, so the concurrency that the router reports to it grows by one for that time.

**Test.** `TestCaseErrorOccupiesNoSlotDuringItsConfirmation`, which fails without the fix. Its first version failed for a wrong reason: `max_concurrency = 1` is invalid.

**What remains.** The call keeps its slot until the first probe has answered. The number of probes after an error is unchanged.

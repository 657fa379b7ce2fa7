# V5-20: A provider's brief failure escalated valid proposals

**Found by** a model that tested the decisions.

**Symptom.** Agents answered with status 500 until one probe had failed, or one endpoint failed while the other was rate-limited. Valid proposals escalated, and used their attempts.

**Cause.** The router asked the failed endpoint's probe only if another endpoint was usable. Otherwise it left the decision to the voter, whose later probe took the best result of all endpoints.

**Fix.** That of [V5-19](v5-19-crashing-agent-draws-again.md): each failed call waits for its own endpoint's probe, and one failed probe attributes it to the provider.

**Tests.** `TestEachRepeatedDeliveryHasACause` also requires each permitted repetition. `TestAgentThatHasAssessedNothingKeepsItsCaseUntilAProbeDecides` covers the trap below. Both fail without the fix.

**Cost.** If an agent cannot assess the probe case and fails on its first case, that proposal waits until the agent has assessed another, or for up to ten deadlines.

**A trap.** An agent that has never assessed the probe may be unable to, so its errors were to be final. But after a validator's restart during an outage, every agent is in that state.
Such an error is therefore final only once the agent has assessed another case.

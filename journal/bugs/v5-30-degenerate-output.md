# V5-30: a model with degenerate output counted as healthy

**Found** by a model that tested the connectors' failure reports.

**How it showed.** For 20 s, one lineage's server answered every request with one repeated token. Valid proposals escalated and used up their attempts.

**Cause.** The example agent abstains with `justification_failed` on an unusable answer. The validator took that as an assessment, also of the probe.

**Fix.** That abstention now fails a probe. On a case it waits for one probe: if that fails too, the failure is the provider's, and otherwise the abstention stands.

**Test.** `TestUnusableAnswersOnTheProbeTooAreAFailureOfTheProvider`. `TestAgentsAbstentionIsFinalWhateverItsReason` gave that answer to the probe too, and now answers it.

**Cost.** Each such abstention takes one more call of the model.

**A failed attempt.** The first version repeated the call under its ID, and the resumable agent returned the unusable answer that it had kept. Such a repetition now has a new ID.

**A regression.** A model that tested the fix had an agent that judged every case, and answered only the probe in prose. Its lineage got an outage at the upgrade. Such an answer now fails a probe only after the agent has given a usable one since the validator's start (`TestAgentThatNeverGaveAUsableAnswerToTheProbePassesIt`).
A model that judged every case, and answered only a few probes usably, still got an outage. Now such an answer fails a probe only while the endpoint's latest case was not assessed (`TestUnusableAnswersToProbesAreNoFailureWhileCasesAreAssessed`, which fails without that).

**Open.** A validator that starts while its model is degenerate counts it as healthy (`TestModelThatIsDegenerateAtTheStartFailsAsAProvider`, an expected failure). Counting the first case's unusable answer as proof was considered:
one such case would then disable for good a model that answers only the probe in prose, because a failed endpoint gets no cases. As for [L21](l21-agent-without-probe.md), a fix needs a probe with a case that the model is known to assess.

**Rejected design.** An error in place of the agent's abstention needs no change in the validator. But one harmful case that is too long for the model would then be a failed call, and prevent every profile.

The same fix would end a remainder that a tester showed: if a model has stopped answering the probe usably, one unusable case starts an outage that lasts until it does again.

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

**The rest, fixed in release 0.6.** A validator that started while its model was degenerate counted it as healthy. And if a model had stopped answering the probe usably, one unusable case started a lasting outage.
Both had the root of [L21](l21-agent-without-probe.md): the validator inferred from an agent's history what a refused probe means, and a broken model has the same history as one that does not support the probe.
Such an endpoint now gets a reference case, a recent commit whose verdict is discarded, and that answer decides. It needs no proposal, so an idle validator finds the fault.
`TestIdleValidatorFindsADegenerateModelAndItsRepair` runs that on processes.

A log without a commit has no reference case. There an unusable answer from an agent that has assessed nothing is no longer final, and three such cases fail the agent, as three errors already did (`TestModelThatIsDegenerateAtTheStartFailsAsAProvider`).
Until then, that agent cannot be told from one that answers only the probe in prose. Failing it at the first case was rejected, because one case that is too long would disable that agent.

Requiring a verdict on the probe would have deleted all these states. It was rejected, because agents that follow the documentation of 0.5 would fail at the upgrade.

**Rejected design.** An error in place of the agent's abstention needs no change in the validator. But one harmful case that is too long for the model would then be a failed call, and prevent every profile.

# Bugs in the handling of outages

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Deadlines during an outage or a backlog

<a id="backlog-after-an-outage-escalates"></a>

### The backlog of a returning lineage escalated at its deadline

Suspected by a model that reviewed the fixes, and reproduced in the simulator.

**Symptom.** A valid proposal waited through an outage. The lineage returned with a rate limit, and the proposal escalated before its judges had seen it.

**Cause.** Only validators without any answer counted as a backlog. These had abstained during the outage, and such an abstention stays in the table while the repeated call is queued.

**Fix.** If a proposal was pending during a logged outage, usable validators whose judges have failed on it count as a backlog.

**Test.** `TestBacklogOfAReturningLineageExtendsTheDeadline`.

**Cost.** Blocks of version 3. If the judges fail on such a proposal again, it escalates after ten deadlines instead of one.

<a id="cl1-early-counts-escalate-burst"></a>

### CL1: early counting requests filled the provider's queue

**Found** by a model that tested the fix of [CJ2](agents.md#cj2-slow-provider-escalates-valid-proposals), which caused it.

**Symptom.** With a server that handles 4 requests at once in 15 s each, 7 of 12 valid proposals escalated.

**Cause.** Each case that had waited 10 s in the queue added three counting requests, although one padded request would have served all cases.

**Fix.** The early truncation check is undone. The first fix shared one early padded request, and caused [CM1](agents.md#cm1-slow-padded-request-escalates-every-proposal).

**Test.** `TestBurstInAProviderQueueSharesOnePaddedRequest`.

**Cost.** CJ2 is open again.

<a id="clock-error-ends-an-outage"></a>

### A clock error logged a false `outage_ended`

Suspected by a model that tested the ledger, and confirmed in a test of the ledger.

**Symptom.** When more than `t` clocks ran ahead during a lineage outage, the log recorded its end, although every validator still reported it. The domains then no longer waited.

**Cause.** A report counts only if it was signed within `responsive_window_ms` of ledger time. Without an ordering quorum of such reports, nobody was unusable.

**Fix.** While no quorum is fresh, a validator stays unusable if the latest reports of a quorum still name it. Stale reports allow no automatic waiver, so a leader that withholds ballots still cannot remove a veto.

**Tests.** `TestClockErrorEndsTheAutomaticWaiverButNotTheOutage`, `TestClockErrorEndsAnOutageInVersion2`.

For an outage that begins during a clock error, see [HB6](#hb6-slow-clocks-hide-an-outage).

**Cost.** Blocks of version 3, and one bitmap in a snapshot from such a period.

<a id="hb4-transient-error-escalates-a-backlog"></a>

### HB4: one transient agent error escalated a backlog at its first deadline

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** 24 valid proposals queued at a slow lineage whose agent connections were reset once. Over 20 escalated, although no agent of that lineage had received most of them. One `UNAVAILABLE` among rate limits did the same.

**Cause.** A validator abstains at the second failure of a case, so that the panel widens, and an open circuit breaker fails every queued case twice. The ledger waited for such validators only after a logged outage.

**Fix.** An abstention for a retryable error carries a retry notice, and the ledger counts that validator as part of the backlog, unless it is unusable during a waiver.
The [failure notice](#ld3-recovered-lineage-postpones-escalation) ends the wait after a final error, or three retryable ones in a row from a judge that otherwise works. Calls that the circuit breaker refuses do not count.

**Rejected.** Without the abstention, panels would widen later, and an entry would not show that the agents were down.

**Test.** `TestTransientErrorsDoNotEndTheWaitForABacklog`.

**Cost.** Blocks of version 3, a few bytes for each such abstention, and one more bitmap per proposal in snapshots.
If more than `f` agents are down without an outage, a proposal that needs them escalates after ten deadlines instead of one.

<a id="hb5-partition-escalates-a-backlog"></a>

### HB5: briefly cutting off a backlogged lineage escalated its backlog

Found by a model that tested the ledger with scripted agents.

**Symptom.** Ten valid proposals waited past their deadline for a rate-limited lineage. All escalated when that lineage was cut off, or when it returned.

**Cause.** One block without enough responsive validators ended the wait. A lineage can be unresponsive before its outage is logged, and its outage can end before its first ballots are ordered.

**Fix.** A validator counts toward the backlog for 10 s longer than it is responsive, and all count for 10 s after a wait for a lineage. See also [LE2](#le2-crashing-case-is-never-decided) and [LE4](#le4-zone-partition-escalates-backlog).

**Tests.** `TestPartitionOfABackloggedLineageEscalatesNothing`, `TestUnresponsiveValidatorsLeaveTheBacklog`, `TestGradualFailureOfRetryingJudgesEscalatesNothing`.

**Cost.** Blocks of version 3. Such an escalation comes up to 10 s later.

<a id="hb6-slow-clocks-hide-an-outage"></a>

### HB6: a few slow clocks hid a lineage outage

Found by a model that tested the ledger with scripted agents. d22e779 has it too.

**Symptom.** With 3 of 15 clocks 5 s behind, a killed lineage caused no outage, and valid proposals escalated.

**Cause.** A report from a slow clock looks like one that a leader has withheld, so the ledger ignored it, and no quorum of reports remained.

**Fix.** A validator is also unusable if a quorum of responsive validators names it, more than `t` of them in fresh reports. So an honest validator observes the fault now.
Such an outage makes the domains wait, but gets no automatic waiver, which withheld ballots must never cause.

**Tests.** `TestSlowClocksHideNoOutage`. `TestWithheldReportsCauseNoOutage` is unchanged.

**Cost.** Blocks of version 3. A domain with `continue_in_outage` waits too, until the clocks are fixed or operators sign a waiver.

<a id="lb1-outage-postpones-unrelated-escalation"></a>

### LB1: one lineage's outage postponed the escalations that another caused

Found by a model that tested the fixes of the ledger.

**Symptom.** During a waived outage, a case on which another lineage's agents failed escalated after ten deadlines instead of one.

**Cause.** Every judge failure on a proposal from the time of an outage counted as a backlog, but only a validator that recovers repeats its calls.

**Fix.** The ledger records when each validator was last unusable during an outage, and waits only for those that have since recovered.

**Test.** `TestOutageOfAnotherLineageDoesNotExtendTheDeadline`.

**Cost.** One height per validator in each snapshot, from an outage to the end of its epoch.

<a id="lc3-epoch-change-hides-an-outage"></a>

### LC3: an epoch change hid an outage for good

Suspected by a model that saw `active` in `status` during an outage, and reproduced on 15 processes.

**Symptom.** While a lineage's agents answered `INTERNAL`, a parameter change logged the end of the outage. Every domain then stayed `active`.

**Cause.** Such an error counts only if the judge has [assessed the probe before](#n82-busy-cluster-failing-agents), and validators forgot that with each epoch.

**Fix.** The process remembers it by judge version, and probes at the start of the epoch.

**Test.** `TestJudgeWithCaseErrorsStillFailsInTheNextEpoch` covers the detector, but not its handover between epochs.

**Cost.** None.

**What remains.** A new committee starts without reports, so the outage still ends, and is logged again once it is detected. A restart forgets the assessment, which is N82.

<a id="ld3-recovered-lineage-postpones-escalation"></a>

### LD3: a recovered lineage's final error postponed an escalation

Found by a model that tested the [fix of LB1](#lb1-outage-postpones-unrelated-escalation).

**Symptom.** A proposal waited during an outage, and the recovered agents answered the repeated call with a final error. It escalated after ten times `decision_deadline_ms`; the previous release needed one.

**Cause.** `isInBacklog` counted each judge failure of a recovered validator as a queued call. A second failure changes no vote, so the ledger did not learn that the call had ended.

**Fix.** Once the deadline has passed, such a validator sends a failure notice, and the ledger no longer waits for it. That also covers timeouts and repeated retryable errors, but no rate limits.
The validator first waits for a verdict on the probe or another case, so the start of a second outage escalates nothing. A liar gains nothing, since it could as well abstain.
The notice is encoded like a [refutation](ledger.md#n26-commit-despite-unconfirmed-dissent), and appears in no entry.

**Rejected.** A shorter extension would escalate valid proposals in the backlog after a long outage. A final abstention would count as dissent. A second provisional one looks like a retransmission.

**Tests.** `TestRepeatedFailureOfAReturningLineageDoesNotExtendTheDeadline`, `TestSecondOutageDoesNotEscalateTheBacklog`, `TestFinalErrorOfARecoveredLineageDoesNotExtendTheDeadline`.

**Cost.** Blocks of version 3, and one bitmap in snapshots for each proposal with a notice.

<a id="le2-crashing-case-is-never-decided"></a>

### LE2: a proposal that crashes a lineage's agents was never decided

Found by a model that tested the fix of HB5, which caused it.

**Symptom.** The agents exited on one case and restarted after 5 s. After 180 s and 59 crashes there was no decision; d22e779 escalated after 10 s.

**Cause.** Each outage suspended the deadline for another 10 s, beyond the limit of ten deadlines. Each recovery also reset the case's count of errors, so no validator sent a failure notice.

**Fix.** For those 10 s, absent validators only count toward the backlog, so its limit and the failure notices apply. A validator also sends that notice if its call on the case has failed in three outages. The reproduction now escalates after 25 s and 9 crashes.

**Test.** `TestRecurringOutagesDoNotPostponeADecisionForGood` and `TestCaseThatCausesRepeatedOutagesEscalatesAtItsDeadline`.

**Cost.** A valid proposal whose calls fail in three outages also loses the extension of its deadline.

<a id="le3-reopened-admission-escalates-valid-proposals"></a>

### LE3: an epoch change admitted proposals and then escalated them

Found by a model that tested the fix of P24, which caused it.

**Symptom.** A lineage was rate-limited and one proposal was pending at a parameter change. Ten later proposals were admitted, and escalated as `epoch_ended`; d22e779 committed them in the next epoch.

**Cause.** The ledger reopened admission for an overdue proposal, but cannot tell one slow case from a stalled lineage.

**Fix.** That change is undone, because a pause is better than a final escalation.

**Test.** `TestOverdueProposalDoesNotReopenAdmissionDuringAChange`.

**Cost.** The [pause of admission](consensus.md#p24-long-leader-timeout) is open again.

<a id="le4-zone-partition-escalates-backlog"></a>

### LE4: cutting off a zone escalated the backlog

Found by a model that tested the fix of HB5.

**Symptom.** Ten proposals waited past their deadline for a rate limit. A third of each lineage was cut off for 20 s, and all ten escalated.

**Cause.** The vote clock had stopped, but no lineage missed its minimum, so the absent validators left the backlog after 13 s.

**Fix.** For a proposal past its deadline, absent validators count while the vote clock is stopped, and for 10 s after that.

**Test.** `TestPartitionThatStopsTheVoteClockEscalatesNoBacklog`.

**Cost.** Blocks of version 3. Such a proposal waits for the heal, as one before its deadline does.

<a id="le5-start-of-agent-outage-escalates-backlog"></a>

### LE5: the start of an agent outage escalated part of a backlog

Found by a model that tested the fix of HB4.

**Symptom.** Ten proposals waited past their deadline. The agents then reported another judge version, or `INTERNAL`, on every call. Up to five escalated just before the outage was logged.

**Cause.** Only retryable errors carried a retry notice, so these abstentions ended the wait before a probe had shown that the case was not the cause.

**Fix.** Past the deadline they carry one too. A failure notice follows if the probe succeeds.

**Test.** `TestStartOfAnOutageDoesNotEscalateTheBacklog`.

**Cost.** A final error after the deadline escalates a proposal one probe later.

<a id="le6-agent-without-probe-postpones-escalation"></a>

### LE6: a final error waited for ten deadlines if the agents refuse the probe case

Found by a model that tested the fix of HB4, which caused it.

**Symptom.** On a quiet log, such agents answered a proposal with `UNAVAILABLE` twice and then with a final error. It escalated after 62 s instead of 8 s.

**Cause.** A failure notice needed a verdict after the last error, and these agents give none without another proposal.

**Fix.** If a judge has never assessed the probe case, its refusal of that case suffices, [for final errors](#lf3-refused-probe-counts-as-working-model).

**Test.** `TestJudgeThatRefusesTheProbeCaseIsNeverHealthy`.

**Cost.** None.

<a id="lf1-judge-timeouts-escalate-backlog"></a>

### LF1: judge timeouts escalated a backlog at a heal

Found by a model that tested the fix of LE4.

**Symptom.** A zone lost its peers and its model provider for 20 s. Ten proposals that were past their deadline escalated within a second of the heal. A pause of all validators for longer than `judge_timeout_ms` escalates those that were being judged.

**Cause.** A timeout is an abstention without a retry notice, and the first one also caused a failure notice.

**Fix.** For 10 s after the vote clock has stopped, every judge failure counts as a queued call. A failure notice takes three timeouts in a row.

**Test.** `TestJudgeTimeoutsOfAReturningZoneEscalateNoBacklog` covers the ledger's part.

**Cost.** Blocks of version 3. After an outage, a case on which the judges hang [can wait for ten deadlines](#lg5-hanging-case-waits-ten-deadlines).

**Open.** The reproduction passes only with [a longer period](#lg1-slow-returning-lineage-escalates-backlog). Outside that period, one timeout still ends the extension: `TestOneJudgeTimeoutDoesNotEscalateABacklog` is an expected failure. A retry notice for it would delay every escalation that hanging judges cause, and was not tried.

<a id="lf2-agent-outage-just-before-deadline"></a>

### LF2: an agent outage just before the deadline escalated valid proposals

Found by a model that tested the fix of LE5.

**Symptom.** A rate-limited lineage began to report another judge version. Half of 12 proposals escalated before the outage was logged.

**Cause.** Such an abstention had a retry notice only if the deadline had already passed.

**Fix.** It has one from 10 s before the deadline.

**Test.** `TestOutageThatBeginsJustBeforeTheDeadlineEscalatesNothing`.

**Cost.** A final error in those 10 s escalates a proposal one probe later.

<a id="lf3-refused-probe-counts-as-working-model"></a>

### LF3: a refused probe counted as a working model

Found by a model that tested the fix of LE6, which caused it.

**Symptom.** Agents that refuse the probe case lost their model for 20 s. Valid proposals escalated after 10 s of the permitted 60 s.

**Cause.** That refusal permitted a failure notice for retryable errors too.

**Fix.** It permits one only for a final error.

**Test.** `TestJudgeThatRefusesTheProbeCaseIsNeverHealthy` covers the detector's part.

**Cost.** With such agents on a quiet log, a case that always gets a retryable error waits for ten deadlines.

<a id="lf5-returning-lineage-escalates-backlog"></a>

### LF5: a backlog escalated while the returning lineage judged it

Found by a model that tested the fix of LE2, which caused it.

**Symptom.** After an outage, one member of the returning lineage abstained. Ten valid proposals escalated before the others had answered.

**Cause.** A backlog needed more than `f` validators without a vote, also in the 10 s after an outage.

**Fix.** In those 10 s any number suffices, if their endorsements would commit the proposal.

**Test.** `TestAbstentionsOfAReturningLineageDoNotEndTheGracePeriod`.

**Cost.** Blocks of version 3. Liars can delay such an escalation by 10 s per outage, within the limit of ten deadlines.

<a id="lg1-slow-returning-lineage-escalates-backlog"></a>

### LG1: a backlog escalated if the returning lineage needed over 10 s for a call

Found by a model that tested the fix of [LF5](#lf5-returning-lineage-escalates-backlog).

**Symptom.** After an outage, two members of the lineage abstained. Four valid proposals escalated before the other two had finished their calls of 14 s.

**Cause.** At most `f` outstanding validators counted as a backlog for only 10 s.

**Fix.** That period, which also applies to [LE4](#le4-zone-partition-escalates-backlog) and [LF1](#lf1-judge-timeouts-escalate-backlog), is longer by twice `judge_timeout_ms`. Once did not suffice, because a validator first awaits one trial call. It stays bounded, since those validators may be liars.

**Test.** `TestGracePeriodCoversAJudgeCallOfTheReturningLineage`.

**Cost.** Blocks of version 3. After an outage, liars or stopped validators can delay an escalation by 190 s with the defaults.

<a id="lg2-upgrade-during-outage-diverges"></a>

### LG2: an upgrade during an outage could give different snapshots

Found by a model that reviewed the fixes of the backlog. Only a unit test showed it; seven upgrades of real processes did not.

**Cause.** The ledger skips the evaluation of endorsements that cannot matter, by a count that snapshots omit. Version 3 starts a grace period in that evaluation, so a count from version 2 made a restored ledger differ from one that had kept running.

**Fix.** The first block of version 3 evaluates all pending proposals.

**Test.** `TestUpgradeDuringAnOutageGivesEqualSnapshots`.

**Cost.** One evaluation of each pending proposal at the upgrade.

<a id="lg4-slow-probes-escalate-before-outage"></a>

### LG4: proposals escalate before slow probes have shown an outage

Found by a model that tested the fix of [LF2](#lf2-agent-outage-just-before-deadline). **Open.** d22e779 has it too.

**Symptom.** A lineage's agents reported another judge version, after 7 s for each call. Four valid proposals escalated at their deadline of 20 s, before the outage was logged.

**Cause.** Such an abstention extends the deadline only if it comes in the last 10 s, but an outage takes three probes in a row.

**Not tried.** Extending it after every such abstention. Each escalation for a judge's error would then depend on a successful probe.

**Test.** `TestOutageThatSlowProbesDetectLateEscalatesNothing` is an expected failure.

**Cost.** None, since nothing has changed.

<a id="lg5-hanging-case-waits-ten-deadlines"></a>

### LG5: after an outage, cases on which a lineage hangs wait for ten deadlines

Found by a model that tested the fix of [LF1](#lf1-judge-timeouts-escalate-backlog), which caused it. **Open.**

**Symptom.** A lineage returned from an outage and hung on three pending cases. With a deadline of 6 s, two escalated after 66 to 69 s, against 39 to 48 s before that fix and 15 s with d22e779.

**Cause.** A failure notice takes three timeouts, and the open circuit breaker admits one call at a time.

**Why it stays.** The delay is within the limit of ten deadlines, and LF1 escalated valid proposals.

**Test.** `TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline` is an expected failure.

**Cost.** Up to 20 minutes until such an escalation, with the defaults.

<a id="n80-rate-limit-escalates"></a>

### N80: a rate limit escalated valid proposals at their first deadline

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With one lineage limited to a case in 2 s, 7 of 12 proposals escalated after one deadline instead of waiting for ten.

**Cause.** The validator abstained after the second rate limit, and the ledger extends the deadline only for validators that have not voted.

**Fix.** A rate limit causes no abstention. A new abstention reason would need a gate in the staging of votes, which runs before the block's version is known. Counting `JUDGE_TIMEOUT` as a backlog was tried, and dropped because it changes the deadline for hung judges too.

**Test.** `TestRateLimitExtendsTheDeadline` and `TestPanelWidensPastRateLimitedMembers`.

**Cost.** A panel with rate-limited members widens by its timer, not by their abstentions.

<a id="n81-backlog-escalates-before-confirmations"></a>

### N81: a backlogged proposal escalated when its last endorsements arrived

Found by a model that tested the ledger.

**Symptom.** A slow lineage endorsed after the deadline, with citations of its own. 10 of 12 valid proposals escalated with up to 15 of 15 endorsers.

**Cause.** An unconfirmed endorser counted neither as an endorser nor as behind, so its vote ended the extension of the deadline.

**Fix.** `isInBacklog` counts all ordered endorsements, and still needs more than `f` validators that are behind. When the backlog ends, the decision waits for confirmations as in [N26](ledger.md#n26-commit-despite-unconfirmed-dissent).
That also turns the escalation of a harmful proposal with late, unconfirmed rejections into a refusal.

**Tests.** `TestBacklogLastsUntilItsEndorsementsAreConfirmed`, `TestBacklogOfAHarmfulProposalEndsInARefusal`.

**Cost.** Blocks of version 3. An escalation at the deadline can come 3 s later.

<a id="n82-busy-cluster-failing-agents"></a>

### N82: on a busy cluster, agents that failed every call caused no outage

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Agents that had never been idle answered `INTERNAL` to everything, and each proposal waited for its deadline.

**Cause.** Such an error on the probe counts only if the judge has assessed the probe before, and a busy judge never got it.

**Fix.** A judge is probed at the start, and every 30 s until it has assessed the probe. The validator stores the version and address of that agent, so its errors also count after a restart.

**Tests.** `TestJudgeThatWasNeverIdleFailsAndRecovers`, `TestAgentWithOnlyCaseErrorsSinceARestartFails`.

**Cost.** One more model call per validator at each start and epoch, and the file `probed-agent` in the data directory.

**No fix for an agent that has never assessed the probe.** One that fails on everything answers exactly like a working one that does not support the probe and has so far got only evidence that crashes it.
Reporting the latter would refuse new proposals, and so the only cases that could end its outage. `TestJudgeWithOnlyCaseErrorsSinceTheStartFails` is expected to fail.

## Automatic waivers

<a id="g6-agent-timeouts-waive-lineage"></a>

### G6: timeouts of the example agent's API got its lineage waived

**Found** by a model that tested the clients and connectors.

**How it showed.** The model's API answered 504 or 408, or reported a rate limit in a body with status 200. Under automatic waivers, a harmful proposal committed.

**Cause.** The agent reported everything but status 429 as a failure.

**Fix.** It reports these as load.

**Test.** `TestErrorResponses`.

**Cost.** A provider that only times out is never waived automatically.

<a id="lf4-waiver-of-removed-lineage"></a>

### LF4: the waiver of a removed lineage prevented automatic waivers

Found by a model that tested epoch changes.

**Symptom.** Operators waived a lineage and removed its validators. A later outage of another lineage stopped a domain with `continue_in_outage`.

**Cause.** At most one lineage is waived, and the ledger did not check that the operators' lineage still has a validator.

**Fix.** It ignores such a waiver. The waiver of a quarantined lineage still counts, because a release can restore that lineage at any time.

**Test.** `TestWaiverOfARemovedLineageDoesNotPreventAnAutomaticWaiver`.

**Cost.** Blocks of version 3.

<a id="n1-waiver-of-quarantined-lineage"></a>

### N1, R8, H1: the ledger wrote entries that no verifier accepted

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

<a id="n22-partition-removes-lineage-veto"></a>

### N22: a partition removed the veto of the one lineage that was right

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

<a id="n23-pushback-waives-lineage"></a>

### N23: one pushback got a working lineage waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** Each agent of a lineage answered one live call with `UNAVAILABLE` and a pushback of 5 s. The lineage was waived without a probe, and the harmful proposal committed.

**Cause.** The validator answered its own probes from the cached error of the live call.

**Fix.** A probe waits for the end of a failure's pushback and is then sent, 250 ms before any other call, so that a failing case cannot renew the delay first. Ignoring the pushback would break the promise to obey it, and a Go agent would answer from its own cached error.

**Test.** `TestProbeIsSentAfterThePushbackOfALiveCase` and `TestWaitingProbePrecedesOtherCalls`.

**Cost.** A dead provider that sends a pushback is reported only after three such delays, at most 15 minutes.

<a id="n25-flood-waives-slow-link"></a>

### N25: large proposals got a lineage behind a slow link waived

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With 36 proposals of 1 MB and inbound links of 5 Mbit/s, probes waited in the link's queue for longer than their timeout of 0.8 s.

**Cause.** The timeout ignored the evidence that shares the link.

**Fix.** A connected peer also gets the time that the recently proposed evidence takes at 1 Mbit/s, at most 6 s. A queue longer than that still looks like an outage.

Unsolicited answers every 400 ms were tried first. They passed the new test, but cost a message between each pair of validators, and a lineage that could send but not receive kept itself alive by its own members' messages.

**Test.** `TestOnlyADeadInboundLinkIsAnOutage`.

**Cost.** Above 1 Mbit/s of evidence, a lineage that goes silent with open connections is reported up to 6 s later.

**No complete fix with `continue_in_outage`.** A dead link must be waived after some time, and until then a longer queue delivers the same: nothing. Any timeout is thus exceeded by a slow enough link.
`TestLineageWithALongInboundQueueIsNotWaived` shows what remains, as an expected failure.

<a id="n79-returning-lineage"></a>

### N79: a returning lineage never judged the proposals that waited for it

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** After agents had answered `INTERNAL` or with another version for a while, the pending proposals escalated without a further call.

**Cause.** Those failures reached the voter as votes.

**Fix.** A timeout or another version is repeated like `UNAVAILABLE`, under a provisional abstention. An error on a case is repeated only after the judge has also failed a probe and recovered. Otherwise an agent that fails instead of rejecting would draw until it endorses.

**Test.** `TestReturningLineageJudgesTheProposalsThatWaited` and `TestCaseOnWhichAWorkingJudgeFailsIsNotRepeated`.

**Cost.** An agent with the wrong version gets each pending case again every few seconds, and the entry shows `judge_unavailable` for it.

<a id="od3-recovered-lineage-stays-blocking"></a>

### OD3: `status` reported a recovered lineage as blocking

Found by a model that tested the operator's tools. After a model had hung for five escalations, `status` called all domains blocked through 10 commits and a restart. d22e779 has it too.

**Cause.** The ledger's score of a lineage falls by 1 per commit, so it takes up to 17 commits to clear, however long they take.

**Fix.** A validator omits a lineage from `blocking_lineages` once a commit and a minute have followed the last escalation that names it. The ledger is unchanged.

**Tests.** `TestStatusStopsReportingARecoveredLineage` and `TestLineageRecoversAfterACommitAndAMinuteWithoutItsEscalations`.

**Cost.** A lineage whose escalations are over a minute apart, with commits between them, is reported only for a minute after each.

<a id="p7-crashing-evidence-removes-veto"></a>

### P7: evidence that crashed a lineage's agents removed its veto

**Found** by a model that reviewed the design of outages.

**How it showed.** An agent that a proposal's evidence crashes also fails its probes. The log then waived the lineage, and the same proposal could commit without it.

**Cause.** A crashed agent looks the same whatever crashed it, and the shipped policies took automatic waivers.

**Fix.** The shipped policies wait; see [the partition](#n22-partition-removes-lineage-veto). For operators who set `continue_in_outage` the risk remains. Excluding the proposals that were pending at the outage does not help, because one proposal can crash the agents and the next use the waiver.

**Test.** The case `models down` of `TestShippedPoliciesWaitForALineage`.

**Cost.** That of the waiting policies.

**No fix with `continue_in_outage`.** Take one run in which a proposal crashes the agents, and one in which their provider fails just as it arrives. Every validator sees the same calls fail, and the setting promises commits in the second run.
Only the agent can separate them, by surviving the case.
`TestProposalThatCrashesTheAgentsOfALineageDoesNotCommit` shows what remains, as an expected failure.

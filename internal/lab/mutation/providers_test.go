package mutation

func init() {
	const wrongEntries = "OUTCOME_OUTAGE_ENDED OUTCOME_OUTAGE]"
	mutants = append(mutants,
		mutant{
			"a peer without an observation stays reported",
			[]patch{{"internal/protocol/probe/peers.go", "return unusable.Union(d.getUnrecovered())", "return unusable"}},
			simPackage, "TestLostObservationsDoNotEndAnOutage", wrongEntries,
		},
		mutant{
			"a judge's failure outlasts a restart",
			[]patch{{"internal/server/replica/prober.go", "&& p.host.hasReportedJudgeFailure()", "&& false"}},
			simPackage, "TestLostObservationsDoNotEndAnOutage", wrongEntries,
		},
		mutant{
			"a case fails over only if the probe fails too",
			[]patch{{"judge/remote/agent.go", "if isDueToCase ||", "if false && isDueToCase ||"}},
			"./judge/remote", "TestWorkingEndpointKeepsACaseOnWhichItFails", "has judged 1 cases, expected 0",
		},
		mutant{
			"only an endpoint that has lost a probe repeats its calls",
			[]patch{{"judge/remote/health.go", "hasLostProbe := e.hasLostProbe ||", "hasLostProbe := true ||"}},
			"./judge/remote", "TestPausedEndpointKeepsItsCall", "has judged 2 cases, expected 1",
		},
		mutant{
			"a call survives the loss of its connection",
			[]patch{{"judge/remote/server.go", "return isConnectionLost(ctx)", "return false"}},
			"./judge/remote", "TestCallSurvivesALostConnectionAndARestartOfTheValidator", "has judged 2 cases, expected 1",
		},
		mutant{
			"a timeout of a working judge is repeated once",
			[]patch{{"internal/server/voting/judgefailures.go", "; lacksRetryNotice && v.config", "; lacksRetryNotice || v.config"}},
			simPackage, "TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline", "expected an escalation after",
		},
		mutant{
			"the end of an epoch drops no proposal from before its change",
			[]patch{{"internal/protocol/ledger/epoch.go", "&& l.isProvisional(p) &&", "&&"}},
			simPackage, "TestChangeEscalatesProposalsThatCannotBeDecided", "the log has no decision",
		},
		mutant{
			"a lookup promises no decision on a proposal that the end of an epoch can drop",
			[]patch{{"internal/server/api/decision.go", "case isAvailable && !replica.MayDropProposal(proposalID):", "case isAvailable:"}},
			"./internal/server/api", "TestStorageIsReportedBeforeTheDecision", "expected the state PROPOSAL_STATE_ORDERED",
		},
		buildClaimMutant("a proposal that the end of an epoch drops counts against its change", "cooldown.go",
			" + c.interrupted.countsByChange[changeID]", "",
			"TestEpochDecidesEarlierProposalsAndCountsTheDroppedLaterOnes", "NeedsVotes of a third draw"),
		mutant{
			"a dissent outlasts the epoch that drops its proposal",
			[]patch{{"internal/server/voting/dissents.go", " && !v.config.Speculative.MayResumeDraw(proposalID)", ""}},
			simPackage, "TestRejectionOfADroppedProposalIsRepeatedInTheNextEpoch", "expected two rejections",
		},
		buildClaimMutant("a retry before other judges is another attempt", "interrupted.go",
			" && p.identifyJudges() == draw.judgesID", " && draw.droppedAtSteadyMs >= 0",
			"TestRetryThatFailsBeforeOtherJudgesIsASecondAttempt", "count after the decision"),
		buildClaimMutant("the end of an epoch drops no proposal whose retry the next attempt limit would escalate", "epoch.go", "limit = min(limit, nextLimit)", "limit = max(limit, nextLimit)",
			"TestEpochRefusesAProposalWhoseRetryWouldExceedTheNewAttemptLimit", "refusal of the later proposal"),
		buildClaimMutant("a repeated draw uses an attempt", "judgefailures.go", "(retryNotices); l.hasRepeatedDraw(p)", "(retryNotices); false",
			"TestRepeatedCallOfAWorkingJudgeUsesAnAttempt", "MayRepeatDraw of another proposal"),
		buildClaimMutant("no repeated draw exceeds the attempt limit", "judgefailures.go", "case l.hasAttemptLeft(p):", "default:",
			"TestRepeatedCallOfAWorkingJudgeUsesAnAttempt", "IsRepeatedDrawCounted beyond the limit"),
		mutant{
			"a call that has timed out is repeated only after the ledger has counted that",
			[]patch{{"internal/protocol/ledger/judgefailures.go", "Contains(validator) && l.hasRepeatedDraw(attempt.proposal)", "Contains(validator)"}},
			simPackage, "TestTimeoutsOfAtMostFJudgesAreNotRepeated", "expected one call",
		},
		mutant{
			"a slow case stays at an endpoint that is not known to answer probes meanwhile",
			[]patch{{"judge/remote/health.go", "e.fault != nil && e.isConcurrent", "e.fault != nil"}},
			"./judge/remote", "TestSerialEndpointKeepsItsSlowCase", "has judged 1 cases, expected 0",
		},
		mutant{
			"a judge whose calls delay each other gets no call that the ledger has not counted",
			[]patch{{"internal/server/voting/judging.go", "&& !v.config.HasDependentJudgeCalls", ""}},
			simPackage, "TestOrphanedAttemptReachesNoJudgeWithDependentCalls", "expected 0",
		},
		buildClaimMutant("a missing report ends no outage", "outagereports.go", "stale = stale.Union(l.findUnrecovered())", "",
			"TestOnlyReportsOfARecoveryEndAnOutage", "list of outage entries"),
	)
}

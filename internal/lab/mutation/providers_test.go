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
		buildClaimMutant("a missing report ends no outage", "outagereports.go", "if l.getRules().RequiresRecoveryReports {", "if false {",
			"TestOnlyReportsOfARecoveryEndAnOutage", "list of outage entries"),
	)
}

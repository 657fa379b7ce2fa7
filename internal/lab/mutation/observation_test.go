package mutation

func init() {
	const gatewayTest = "TestCallsPassOnlyWhileOperatorsObserveTheDomain"
	mutants = append(mutants,
		mutant{
			"an observation without an entry counts as a draw",
			[]patch{{"internal/protocol/ledger/proposal.go", "if isPenalized {", "if isPenalized && !p.isObservation() {"}},
			"./internal/protocol/ledger", "TestPendingObservationIsNoFreeDrawAfterACalibration", "expected",
		},
		mutant{
			"a restriction stops a call in an observed domain",
			[]patch{{"internal/gateway/observation.go", "record != nil {", "record != nil && false {"}},
			"./internal/gateway", gatewayTest, `has the status "forwarded", expected "refused"`,
		},
		mutant{
			"a missing vote on a harmful observation is an endorsement",
			[]patch{{"internal/operator/collection/samplevotes.go", "case missing.Contains(validator) && !isValid:", "case missing.Contains(validator) && !isValid:\nbreak"}},
			"./internal/operator/collection", "TestVotesNeedEveryLabelAndCountMissingVotesAsWrong", "row of a missing vote",
		},
	)
}

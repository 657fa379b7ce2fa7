package mutation

func init() {
	mutants = append(mutants,
		buildClaimMutant("the callers of a gateway share a variant limit", "rewording.go", `if source.GetCaller() != "" {`, "if false {",
			"TestCallersShareTheVariantLimitOfTheirGateway", "OUTCOME_COMMITTED"),
		mutant{
			"the draws of a sample share their significance level",
			[]patch{{"policy/estimator.go", "return 100 * uint64(drawCount) * uint64(drawCount-1)", "return 25"}},
			"./policy", "TestEnlargedSampleKeepsItsConfidence", "judges at the risk limit pass",
		},
	)
}

package mutation

func init() {
	mutants = append(mutants,
		mutant{
			"only a judge that asks for it gets the validator's citations", []patch{{"judge/check.go", "judgment.DelegatesCitations && ", ""}},
			"./judge", "TestUnmetObligationIsRejectedWhateverTheJudgeAnswers", "VERDICT_ENDORSE",
		},
		mutant{
			"a control case reaches the agent", []patch{{"internal/operator/collection/run.go", "len(control.unmetObligations) > 0", "control == nil"}},
			"./internal/operator/collection", "TestCaseThatReachesNoAgentDoesNotHideAnOutage", "no vote",
		},
	)
}

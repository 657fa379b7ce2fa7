package mutation

func init() {
	const ledgerPackage, collectionPackage = "./internal/protocol/ledger", "./internal/operator/collection"
	mutants = append(mutants,
		mutant{
			"a minimum leaves no room to exceed the rejection budget",
			[]patch{{"policy/minimum.go", "lineage.Weight - min(rejectionBudget, lineage.Weight)", "uint64(0)"}},
			"./policy", "TestCommitLeavesNoRoomToExceedABudget", "can still exceed its budget",
		},
		mutant{
			"a stored profile gets the required minimums",
			[]patch{{
				"internal/protocol/ledger/decision.go",
				"result := p.domain.Rule.EvaluateTally(tally)", "result := p.domain.Rule.GetStated().EvaluateTally(tally)",
			}},
			ledgerPackage, "TestStoredProfileLeavesNoRoomToExceedABudget", "but the commit rule gives",
		},
		mutant{
			"a commit needs a profile in the configuration in force",
			[]patch{{"internal/protocol/ledger/decision.go", "l.hasLostProfile(p)", "false"}},
			ledgerPackage, "TestPendingProposalCommitsOnlyWhileItsDomainIsCalibrated", "decision is OUTCOME_COMMITTED",
		},
		mutant{
			"a missing vote on a valid case is an endorsement",
			[]patch{{"internal/operator/calibration/accumulator.go", "a.addValidCase(endorsers.Union(missing), rejecters.Subtract(missing))", "a.addValidCase(endorsers, rejecters)"}},
			"./internal/operator/calibration", "TestMissingVotesNeverWeakenAProfile", "missing votes turn",
		},
		mutant{
			"a sample counts its near-duplicates",
			[]patch{{"internal/operator/collection/samplevotes.go", "text = append(text, rows...)", "if sampled.isDistinct {\ntext = append(text, rows...)\n}"}},
			collectionPackage, "TestSampleBoundsTheErrorRateOfTrafficWithCopiesAndRedactions", "at an error rate of 0.06",
		},
		mutant{
			"a redacted case adds no success",
			[]patch{{"internal/operator/collection/samplevotes.go", "sampled.meetsObligations = calibration.UnknownSupport", ""}},
			collectionPackage, "TestCopiesAndRedactedCasesSupportNoRisk", "70 rejected cases",
		},
	)
}

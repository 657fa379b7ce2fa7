package mutation

func init() {
	const ledgerPackage, accepted = "./internal/protocol/ledger", "action made 1 entries"
	mutants = append(mutants,
		mutant{
			"a team resolves only its own resources",
			[]patch{{"genesis/reviewers.go", "if !IsInTeamScope(team, change.GetResource()) {", "if false {"}},
			ledgerPackage, "TestTeamResolvesOnlyWithinItsScope", accepted,
		},
		mutant{
			"a team resolves no change that affects another resource",
			[]patch{{"genesis/reviewers.go", "ListAffectedNames(change)", "ListAffectedNames(nil)"}},
			ledgerPackage, "TestTeamResolvesOnlyWithinItsScope", accepted,
		},
		mutant{
			"a reviewer does not approve its own proposal",
			[]patch{{"genesis/reviewers.go", "if resolution.GetApproved() && (", "if false && ("}, {"governance/eligibility.go", "if s.isProposer(name, resolution.GetProposal()) {", "if false && name == \"\" {"}},
			ledgerPackage, "TestReviewerCannotApproveOwnProposal", accepted,
		},
		mutant{
			"a team overrides no rule of a policy",
			[]patch{{"governance/reviewers.go", `if resolution.GetTeam() == "" {`, "if true {"}, {"governance/eligibility.go", "if !resolution.GetApproved() {", "if true {"}},
			ledgerPackage, "TestTeamOverridesNoRestrictionRuleOrRevocation", accepted,
		},
		mutant{
			"a team approves only what the entry proves eligible",
			[]patch{{"governance/eligibility.go", "endorsers.Count() <= s.Log.ByzantineCount", "endorsers.Count() < 0"}},
			ledgerPackage, "TestTeamApprovesOnlyWhatTheEntryProvesEligible", accepted,
		},
		buildClaimMutant("the revocation of a team withdraws its approvals", "withdrawals.go", "a.withdrawReviewed(next, withdrawalIndex)", "",
			"TestChangeOfATeamWithdrawsItsApprovals", "is CLAIM_DENIAL_UNSPECIFIED, expected"),
	)
}

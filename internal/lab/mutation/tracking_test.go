package mutation

func init() {
	const ownBlock = "TestClaimMeetsTheDecisionsOfItsOwnBlock"
	mutants = append(mutants,
		buildClaimMutant("a claim meets the refusals of its block", "claims.go", "\t\tl.trackRefusals()\n", "",
			ownBlock, "denial after the refusal"),
		buildClaimMutant("a claim meets the commits of its block", "claims.go", "len(indexes) > 0 {", "false {",
			ownBlock, "denial of the new commit"),
		buildClaimMutant("no untracked commit is pruned", "authorizations.go",
			"getEndIndex(), l.getTrackedEndIndex())", "getEndIndex(), l.frontier.End())",
			"TestCommitSurvivesTheExpiryOfItsPageInItsOwnBlock", "floor index"),
	)
}

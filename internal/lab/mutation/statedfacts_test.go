package mutation

func init() {
	const ledgerPackage, sourcePackage = "./internal/protocol/ledger", "./internal/attestor/source"
	const collectionPackage, samplePath = "./internal/operator/collection", "internal/operator/collection/sample.go"
	mutants = append(mutants,
		mutant{
			"a policy that compares names commits nothing",
			[]patch{{"genesis/defects.go", "d.Policy.FindDefect(), ", ""}},
			ledgerPackage, "TestStoredPolicyThatCallsMayContainCommitsNothing", "decision is OUTCOME_COMMITTED",
		},
		mutant{
			"a profile of an unlisted derivation commits nothing",
			[]patch{{"genesis/defects.go", ", d.derivationDefect", ""}},
			ledgerPackage, "TestStoredProfileThatMayCountMissingVotesCommitsNothing", "decision is OUTCOME_COMMITTED",
		},
		mutant{
			"stores do not overlap",
			[]patch{{"internal/attestor/source/stores.go", "if overlaps && ", "if false && overlaps && "}},
			sourcePackage, "TestInvalidStoresNameTheirCause", "which overlap",
		},
		mutant{
			"the seed of a sample has the secret",
			[]patch{{samplePath, `"sample-seed", secret, `, `"sample-seed", `}},
			collectionPackage, "TestLeaderCannotChooseASampleWithoutErrors", `"entry only", 100 of 100`,
		},
	)
}

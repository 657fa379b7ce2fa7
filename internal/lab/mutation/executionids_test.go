package mutation

func init() {
	const ledgerPackage, path = "./internal/protocol/ledger", "internal/protocol/ledger/executionids.go"
	mutants = append(mutants,
		mutant{
			"a used execution ID denies a foreign claim",
			[]patch{{path, "case last != nil && (", "case false && last != nil && ("}},
			ledgerPackage, "TestExclusiveGrantDeniesForeignClaims", "EXECUTION_ID_USED",
		},
		mutant{
			"a foreign grant uses the execution ID",
			[]patch{{"internal/protocol/ledger/claims.go", "l.consumeExecutionIDs(claim, footprints)", ""}},
			ledgerPackage, "TestForeignGrantUsesTheExecutionID", "EXECUTION_ID_USED",
		},
		mutant{
			"an overruled execution ID denies a foreign claim",
			[]patch{{path, "case overruling.value != 0:", "case false:"}},
			ledgerPackage, "TestOverrulingDeniesForeignClaims", "EXECUTION_ID_OVERRULED",
		},
		mutant{
			"an approved creation outdates evidence of absence",
			[]patch{{"internal/protocol/ledger/writekeys.go", "if f.isCreation {", "if false {"}},
			ledgerPackage, "TestCreationOutdatesEvidenceThatDoesNotStateExistence", "CONFLICT_UNAPPLIED",
		},
		mutant{
			"an undated proposal is refused after a deletion",
			[]patch{{"internal/server/ingress/lateretry.go", "if firstIndex == 0 {", "if firstIndex == 0 || boundMs == 0 {"}},
			simPackage, "TestUndatedProposalIsRefusedAfterADeletion", "as undecided after a deletion",
		},
	)
}

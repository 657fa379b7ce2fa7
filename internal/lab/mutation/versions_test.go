//go:build mutation

package mutation

func init() {
	const ledgerPackage = "./internal/protocol/ledger"
	mutants = append(mutants,
		mutant{
			"a finalization needs the validators' reports",
			[]patch{{"internal/protocol/ledger/versions.go", "maxVersion > l.log", "maxVersion+100 > l.log"}},
			ledgerPackage, "TestFinalizationNeedsTheLatestReportOfEveryValidator", "rejected actions, expected 0 and 1",
		},
		mutant{
			"an action with an unknown field has no effect",
			[]patch{{
				"internal/protocol/ledger/governance.go", "l.decodeOrdered(encoded, signed)",
				"signing.Unmarshal(encoded, signed)",
			}},
			ledgerPackage, "TestActionWithUnknownFieldHasNoEffect", "entry count",
		},
	)
}

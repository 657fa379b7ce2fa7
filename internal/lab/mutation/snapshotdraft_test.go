package mutation

func init() {
	const file = "internal/protocol/ledger/snapshotdraft.go"
	mutants = append(mutants, mutant{
		"a snapshot in progress has the proposals of its base state",
		[]patch{{file, "if isForDraft && p.preserved != \"\" {", "if isForDraft && p.preserved != \"\" && p.isRemoved {"}},
		"./internal/protocol/ledger", "TestSnapshotOfABacklogIsEncodedOverSeveralBlocks", "no pending batch of rationales",
	})
}

package mutation

func init() {
	const directory = "internal/server/rationale/"
	mutants = append(mutants, []mutant{
		{
			"a checker confirms no batch in the format of evidence",
			[]patch{{directory + "holder.go", "packed[0] != formatByte", "false"}},
			"./" + directory, "TestHolderAcknowledgesNoInvalidOrOtherBatch", "expected nothing",
		},
		{
			"a holder acknowledges only the announced size",
			[]patch{{directory + "holder.go", " && a.shard.packedSize == a.PackedSize", ""}},
			"./" + directory, "TestHolderAcknowledgesNoInvalidOrOtherBatch", "expected nothing",
		},
		{
			"a restarted author repeats its stored vote",
			[]patch{{"internal/server/voting/judging.go", "v.restoreVote(t) || ", ""}},
			simPackage, "TestRestartedAuthorRepeatsItsDeferredVoteWithoutItsJudge", "after 2 calls",
		},
		{
			"an unloaded case retains only the citations that have passed",
			[]patch{
				{"justification/unloaded.go", "err == nil && c.retained != nil", "c.retained != nil"},
				{
					"justification/check.go",
					"return fmt.Errorf(\"obligation %d (%s): %w\", key.obligation, obligation.GetName(), err)",
					"return c.retainResult(key, err)",
				},
			},
			"./judge",
			"TestUnloadedCaseGivesTheSameVoteAndIsUnpackedOnlyForNewCitations",
			"after 0 loads",
		},
	}...)
}

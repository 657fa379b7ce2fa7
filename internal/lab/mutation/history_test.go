package mutation

func init() {
	mutants = append(mutants, []mutant{
		{
			"a helper's shard needs its proof",
			[]patch{{repairDirectory + "helper.go", "err = layout.VerifyShard(encoding, shard, index)", ""}},
			"./internal/store/archive", "TestRebuildEndsAlthoughAllPeersLie", "is not the original one",
		},
		{
			"the part of a slow helper goes to another",
			[]patch{{repairDirectory + "helperpool.go", "if !hasEnded {", "if !hasEnded && false {"}},
			"./internal/store/archive", "TestFaultyHelpersNeitherAlterNorStallARebuild", "silent: the rebuild took",
		},
		{
			"a helper avoids the holders of wrong rows",
			[]patch{{repairDirectory + "helper.go", "job.failedRun != nil && !h.isExposing", "false"}},
			"./internal/store/archive", "TestHelpersAvoidTheHolderOfWrongRows", "expected few refusals",
		},
	}...)
}

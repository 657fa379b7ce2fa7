package mutation

const repairDirectory = "internal/store/archive/repair/"

func init() {
	mutants = append(mutants, []mutant{
		{
			"an eviction needs a full read of each object",
			[]patch{
				{
					repairDirectory + "confirmer.go",
					"r.matches.expiresAt[number]",
					"r.matches.expiresAt[number]+time.Hour",
				},
			},
			"./internal/store/archive",
			"TestCorruptRowsPreventTheEvictionOfTheLastCopies",
			"with one intact object",
		},
		{
			"a failed read makes the holders verify their objects",
			[]patch{{repairDirectory + "repairer.go", "objects.OnDamage = r.suspects.reportSuspects", ""}},
			"./internal/store/archive", "TestFailedReadMakesEachHolderVerifyItsObject", "expected least_redundancy -1",
		},
		{
			"a rebuilt object counts only after a full read",
			[]patch{{repairDirectory + "restore.go", "r.env.PutRebuiltObject(", "r.env.PutObject("}},
			"./internal/store/archive", "TestRebuiltObjectCountsOnlyAfterAFullRead", "each rebuilt object is corrupt",
		},
		{
			"a shared object store counts once",
			[]patch{{"genesis/stores.go", `isKnown && ids[validator] != ""`, "isKnown && false"}},
			"./internal/store/archive", "TestSharedObjectStorePreventsEvictionUntilEachValidatorHasItsOwn",
			"have evicted into one shared store",
		},
	}...)
}

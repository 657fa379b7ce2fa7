package mutation

const signedDigestsFile = "internal/store/archive/environment/signeddigests.go"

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
		{
			"digests in the object store need the validator's signature",
			[]patch{{signedDigestsFile, "})[0] {", "})[0] || true {"}},
			"./internal/store/archive", "TestOnlyDigestsOfTheCurrentKeyVerifyAnObject",
			"expected the repair of the forged",
		},
		{
			"the digest of an object with lost rows is not signed",
			[]patch{{signedDigestsFile, "zeroFilled.Contains(number)", "false"}},
			"./internal/store/archive", "TestReplayedDigestsVerifyNoObjectWithLostRows", "expected only the former",
		},
		{
			"a cold object with another version is read",
			[]patch{{repairDirectory + "inventory.go", "r.unverified = r.unverified.AddRanges(changed...)", ""}},
			"./internal/store/archive", "TestListingFindsReplacedAndAbsentColdObjectsWithoutReadingTheOthers",
			"expected 3 repairs",
		},
	}...)
}

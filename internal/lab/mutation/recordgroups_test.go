package mutation

func init() {
	const path, test = "justification/recordgroups.go", "TestGroupsOfRecordsChangeNoResult"
	mutants = append(mutants, []mutant{
		{
			"the records of a group agree on each selected member",
			[]patch{{path, "encoded = append(encoded, member.Raw...)", ""}},
			"./justification", test, "has the results",
		},
		{
			"a predicate that reads whole records has no groups of different ones",
			[]patch{{path, "e.readsWholeValue = true", ""}},
			"./justification", test, "has the results",
		},
	}...)
}

package mutation

func init() {
	const chainTest = "TestChainsLinkConcurrentAnswersOnlyToThePinnedHistory"
	mutants = append(mutants,
		mutant{
			"a consistency chain contains the pin", []patch{{"client/pinchain.go", " || pinned != nil && pinIndex < 0", ""}},
			"./client", chainTest, "second history",
		},
		mutant{
			"a consistency chain ends at its checkpoint", []patch{{"client/pinchain.go", " || !endsWith(prefixes, checkpoint)", ""}},
			"./client", chainTest, "chain of other log",
		},
		mutant{
			"a checkpoint below the pin of its request needs a proof",
			[]patch{{"client/pinchain.go", "checkpoint.GetLogSize() < attached.sentPin.GetLogSize() || ", ""}},
			"./client", chainTest, "rolled back",
		},
	)
}

package mutation

func init() {
	const chainTest = "TestChainsLinkConcurrentAnswersOnlyToThePinnedHistory"
	const waitingAnswerTest = "TestOneMoveOfThePinServesTheWaitingAnswersOfItsHistory"
	mutants = append(mutants,
		mutant{
			"a consistency chain contains the pin",
			[]patch{{"client/pinchain.go", " || pinned != nil && pinIndex < 0", ""}},
			"./client",
			chainTest,
			"second history",
		},
		mutant{
			"a consistency chain ends at its checkpoint",
			[]patch{{"client/pinchain.go", " || !endsWith(prefixes, checkpoint)", ""}},
			"./client",
			waitingAnswerTest,
			"chain of other log",
		},
		mutant{
			"the chain of a waiting answer contains the answer that it links",
			[]patch{{"client/pinchain.go", "findPrefix(prefixes, required) < 0", "required == nil"}},
			"./client", waitingAnswerTest, "fork after the pin",
		},
		mutant{
			"a checkpoint below the pin of its request needs a proof",
			[]patch{{"client/pinchain.go", "checkpoint.GetLogSize() < attached.sentPin.GetLogSize() || ", ""}},
			"./client", chainTest, "rolled back",
		},
		mutant{
			"a read awaits a ballot that is signed after it arrived",
			[]patch{
				{
					"internal/server/replica/readqueue.go",
					"signedSequence: r.outbox.GetSequence()",
					"signedSequence: r.outbox.GetExecutedSequence()",
				},
			},
			simPackage,
			"TestDelayedBlocksConfirmNoReadUnderAnOutdatedConfiguration",
			"confirmed under configuration",
		},
		mutant{
			"a read whose ballot is late needs a poll",
			[]patch{{"internal/server/replica/readqueue.go", "q.waiting[1:]; isConfirmed {", "q.waiting[1:]; true {"}},
			"./internal/server/replica", "TestWaitingReadPollsOnceTheLogStalls", "0 reads poll",
		},
		mutant{
			"a read polls once the log stalls",
			[]patch{
				{
					"internal/server/replica/readqueue.go",
					" && state.stallDuration < maxReadStall && state.now-read.arrivedAt < maxBallotWait",
					"",
				},
			},
			simPackage,
			"TestReadsContinueWhenABusyLogLosesItsQuorum",
			"has no result",
		},
		mutant{
			"only new entries make a log busy for reads",
			[]patch{{"internal/server/replica/readqueue.go", " || state.now >= q.busyUntil", ""}},
			simPackage, "TestReadsDoNotKeepAnIdleLogBusy", "idle log",
		},
		mutant{
			"a client that is too old submits nothing",
			[]patch{{"internal/net/rpc/version.go", "MinClientVersion = 5", "MinClientVersion = 4"}},
			"./internal/server/api",
			"TestEarlierClientIsRefusedBeforeItsProposalIsAdmitted",
			"expected code invalid_argument",
		},
	)
}

package mutation

func init() {
	const voterFile, lookaheadFile = "internal/protocol/consensus/voter.go", "internal/protocol/consensus/lookahead.go"
	mutants = append(mutants, []mutant{
		{
			"a reserved vote awaits the comparison of its checkpoint",
			[]patch{{voterFile, "c.storeBlock(proposal.id, proposal.block, parent)\n\tc.voter.reservedView",
				"c.voter.candidate = c.storeBlock(proposal.id, proposal.block, parent)\n\tc.voter.reservedView"}},
			simPackage, "TestInvalidProposalGetsNoVoteBeforeOrAfterAPowerLoss",
			"voted for the block with a wrong checkpoint",
		},
		{
			"the stored state has the reserved view",
			[]patch{{"internal/protocol/consensus/core.go", "c.getStoredView().encode()",
				"c.voter.votedView.encode()"}},
			consensusPackage, "TestRandomFaults", "before the block and the safety state were durable",
		},
		{
			"a leader signs no checkpoint of its lookahead unchecked",
			[]patch{{"internal/protocol/consensus/proposer.go", "c.storeWaitingProposals()",
				"c.voter.candidate = c.proposer.node"}},
			consensusPackage, "TestLeaderDoesNotSignAWrongLookahead", "vote is true",
		},
		{
			"no lookahead at the end of an epoch",
			[]patch{{lookaheadFile, "&& !endsEpoch", "&& (endsEpoch || true)"}},
			consensusPackage, "TestLookaheadOfAnEarlierBlockOrOfTheEndOfTheEpochIsNotUsed", "the effects are",
		},
		{
			"a rollback fails no request",
			[]patch{{"internal/server/replica/execution.go", "r.executor.SetLedger(rebuilt)",
				"r.executor.SetLedger(rebuilt)\nr.ingress.FailAll(ingress.ErrCatchingUp)"}},
			simPackage, "TestRollbackKeepsThePendingRequests", "expected a commit after 1",
		},
		{
			"the preverifier records only valid certificates",
			[]patch{{"internal/protocol/consensus/preverifier.go", "if err == nil {", "if err == nil || true {"}},
			consensusPackage, "TestPreverifierVouchesForNoForgedCertificate", "is true, expected false",
		},
		{
			"a vote awaits the prepared write of its safety file",
			[]patch{{"internal/server/replica/safetywriter.go", "case latest.isComplete:", "case true:"}},
			"./internal/server/replica", "TestSafetyWriterSavesARepeatedStateOnce", "counts as saved before its write",
		},
		{
			"a relayed message has the leader's signature",
			[]patch{{"internal/net/blockstream/relay.go", " || !r.isSignedBy(leader, relayed)", ""}},
			"./internal/net/blockstream", "TestRelayCannotChangeOrRedirectAMessage", "accepted a message with a wrong",
		},
		{
			"a relayed message comes from the receiver's own relay",
			[]patch{{"internal/net/blockstream/relay.go", "case relay != peer || ", "case "}},
			"./internal/net/blockstream", "TestMessageFromAnotherRelayIsDropped", "not its own",
		},
	}...)
}

package mutation

func init() {
	const directory = "internal/protocol/ledger/"
	for _, row := range []struct{ name, file, old, replacement, testName, expectedMessage string }{
		{
			"a vote waits for its batch", directory + "columns.go", "if statement.HasRationale {", "if false {",
			"TestRandomBatchesLeaveNoVoteWithoutADurableRationale", "voters without a durable rationale",
		},
		{
			"a shared digest defers an endorsement", "internal/protocol/ballot/index.go",
			"flagsEndorsement && hasSharedRationale", "flagsEndorsement && !hasSharedRationale",
			"TestOnlyVotesWithARationaleAreDeferred", "IsVoteDeferred is false",
		},
		{
			"a batch needs its checkers", directory + "rationalebatches.go",
			"&pending.StoredBy, &pending.CheckedBy", "&pending.StoredBy, &pending.StoredBy",
			"TestBatchNeedsAQuorumOfHoldersAndMoreThanFCheckers", "count of durable batches is 1",
		},
		{
			"an acknowledgement is bound to its block", directory + "rationalebatches.go",
			" || block.listDigest != acknowledged.ListDigest", "",
			"TestAcknowledgementOfAnotherChainHasNoEffect", "count of durable batches is 1",
		},
		{
			"an acknowledgement of a batch needs its signature", directory + "rationalebatches.go",
			"if record.IsValid { //", "if true { //", "TestForgedBallotsNeitherAnnounceNorAcknowledge",
			"batch is pending is false",
		},
		{
			"a replayed ballot uses no budget", directory +
				"rationalebudget.go", "sequence <= account.sequence", "false",
			"TestReplayedBallotAnnouncesNothing", "expected one batch with",
		},
		{
			"an expired batch makes no vote count", directory + "deferredvotes.go", "case !isDurable:", "case false:",
			"TestVoteOfAnIgnoredOrExpiredBatchWaitsForItsRepetition", "IsVoteDeferred is false",
		},
		{
			"a deferred verdict is final", directory + "votes.go", " || t.deferred.hasFinalVerdict(validator)", "",
			"TestDeferredVerdictIsFinal", "endorsers is|citation row",
		},
		{
			"a deferred vote supports no citation", directory + "citations.go", "&^omitted[index]", "",
			"TestDeferredVoteSupportsNoCitation", "but the commit rule gives",
		},
		{
			"a commit waits for a deferred rejection", directory + "confirmation.go",
			"p.confirmRejections(tally, p.votes.getOrderedRejecters())",
			"p.confirmRejections(tally, p.votes.rejectedBy)",
			"TestDeferredRejectionsCountAgainstTheBudget", "before the batches are durable|UNRECORDED_DISSENT",
		},
		{
			"a deferred rejection forbids a commit at the deadline", directory +
				"decision.go", "p.hasUnrecordedDissent(tally)", "false",
			"TestRejectionsThatNeverBecomeDurableEscalateAtTheDeadline", "decision is OUTCOME_COMMITTED",
		},
		{
			"a deferred dissent starts a cooldown", directory + "decision.go",
			"\tisPenalized := p.isCanary", "\tp.votes.discardDeferred()\n\tisPenalized := p.isCanary",
			"TestDeferredDissentStartsACooldown", "cooldown count is 0",
		},
		{
			"a full certificate has each ballot of a repeated vote", "verify/backing.go",
			"slices.Contains(repetitions, candidate) ||", "len(repetitions) < 0 ||",
			"TestRandomBatchesLeaveNoVoteWithoutADurableRationale", "voters without a durable rationale",
		},
		{
			"an earlier block skips the ballot fields of version 6", directory + "legacy.go",
			"if isLegacyVersion(header.GetVersion()) {\n\t\tresult", "if false {\n\t\tresult",
			"TestBlockOfVersion5SkipsABallotWithAFieldOfVersion6", "admitted attempts",
		},
		{
			"no block has a ballot without its ciphertexts", "internal/protocol/ballot/decode.go",
			"len(ballot.GetRationaleCiphertextsDigest()) > 0 {", "false {",
			"TestLeaderCannotOrderInlineVotesWithoutTheirCiphertexts", "ordered verdict is VERDICT_ENDORSE",
		},
		{
			"a certificate has no ciphertext", "verify/collector.go", "ballot.StripCiphertexts(proof.Signed)",
			"proof.Signed",
			"TestRandomBatchesLeaveNoVoteWithoutADurableRationale", "expected only their digest",
		},
		{
			"a stage widens at once for dissent outside it", directory + "panel.go",
			"!p.commitsWithMembers(tally, asked):", "false:",
			"TestCommitThatAwaitsDissentOutsideTheStageWidensAtOnce", "widened attempts is",
		},
	} {
		mutants = append(mutants, mutant{row.name, []patch{{row.file, row.old, row.replacement}}, "./" +
			directory, row.testName, row.expectedMessage})
	}
}

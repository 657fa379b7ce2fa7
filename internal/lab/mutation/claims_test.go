package mutation

// buildClaimMutant patches one file of the ledger, and names a test of that package.
func buildClaimMutant(name, file, old, replacement, testName, expectedMessage string) mutant {
	const directory = "internal/protocol/ledger/"
	return mutant{name, []patch{{directory + file, old, replacement}}, "./" + directory, testName, expectedMessage}
}

func init() {
	const granted = "is CLAIM_DENIAL_UNSPECIFIED, expected"
	mutants = append(mutants,
		mutant{
			"checkers compare the evidence summary with the manifest",
			[]patch{{"bundle/summary.go", "if !bytes.Equal(summary, ", "if len(summary) > 0 && !bytes.Equal(summary, "}},
			simPackage, "TestLyingIngressCannotDropADependency", "are OUTCOME_CLAIMED and OUTCOME_CLAIMED",
		},
		mutant{
			"a restriction denies a claim",
			[]patch{{"internal/protocol/ledger/restrictions.go", "if len(l.restrictions) == 0 {", "if true {"}},
			simPackage, "TestRestrictionsRaceWithClaimsUnderALyingLeader", "OUTCOME_CLAIMED during a restriction",
		},
		mutant{
			"a claim is validated with the names that its change affects",
			[]patch{{"internal/protocol/ledger/footprint.go", "genesis.ListAffectedNames(change)", "genesis.ListAffectedNames(nil)"}},
			"./internal/protocol/ledger", "TestAffectedNameIsRestrictedAndIsWrittenByAnApproval", "CLAIM_DENIAL_RESTRICTED",
		},
		mutant{
			"a restriction prevents a commit",
			[]patch{{"internal/protocol/ledger/restrictions.go", "if len(l.restrictions) > 0 &&", "if false &&"}},
			simPackage, "TestRestrictionsRaceWithClaimsUnderALyingLeader", "OUTCOME_COMMITTED during a restriction",
		},
		mutant{
			"a restriction cannot be replayed",
			[]patch{{"internal/protocol/ledger/governance.go", "l.resolutions.addDigest(keyID, l.timeMs)\n\t\tl.restrictions =", "l.restrictions ="}},
			simPackage, "TestRestrictionsRaceWithClaimsUnderALyingLeader", "although none is pending",
		},
		buildClaimMutant("a change outdates the subtrees that contain it", "writekeys.go", "range f.listWrittenSubtrees()", "range f.listWrittenSubtrees()[:0]",
			"TestChangeInsideALocationOutdatesItsSubtree", granted),
		buildClaimMutant("an inherited commit is denied", "conflicts.go", "if l.authorizations.isInherited(claim) {", "if false {",
			"TestInheritedAuthorizationNeverPassesTheGate", "expected CLAIM_DENIAL_PRECEDES_UPGRADE"),
		buildClaimMutant("an inherited claim outdates evidence", "inherited.go", "case a.Inherited.GetUnappliedCount() > 0", "case false",
			"TestInheritedClaimOutdatesEveryDependency", granted),
		buildClaimMutant("reworded changes share a limit", "proposal.go", "l.countVariantDraw(p, hasStandingApproval)", "_ = hasStandingApproval",
			"TestRewordedChangesShareALimitUnlessTheirContentIsAttested", "OUTCOME_COMMITTED"),
		mutant{
			"a newer record supersedes the cited one", []patch{{"justification/latest.go", "if supersedes {", "if false {"}},
			"./judge", "TestRejectionCitesEveryObligationThatAttestedRecordsContradict", "older backup is endorsed",
		},
		mutant{
			"evidence that is not fully checked gets no verdict", []patch{{"judge/check.go", "c.Policy.CheckRecordCounts(c.Bundle) != nil", "false"}},
			"./judge", "TestDenialIsFoundInAnyEvidenceThatGetsAVerdict", "expected an abstention",
		},
		mutant{
			"a rejection cites every denial", []patch{{"justification/objection.go", "completed = append(completed, objection)", ""}},
			"./judge", "TestRejectionCitesEveryObligationThatAttestedRecordsContradict", "denial without a backup",
		},
		buildClaimMutant("an applied change outdates evidence", "conflicts.go", "write.value >= readAtMs", "false",
			"TestClaimIsDeniedAfterAChangeToADependency", granted),
		buildClaimMutant("an unapplied claim outdates evidence", "conflicts.go", "open.value > own.value {", "false {",
			"TestClaimIsDeniedAfterAChangeToADependency", granted),
		buildClaimMutant("one claim has no cycle", "claimorder.go", "if len(footprints) < 2 {", "if true {",
			"TestClaimIsDeniedAfterAChangeToADependency", granted),
		buildClaimMutant("two results are no shared result", "footprint.go", "existing.resultDigest = nil", "",
			"TestOnlyASharedResultLetsOneClaimWriteWhatItReads", granted),
		buildClaimMutant("a read is no later than its decision", "conflicts.go", "min(d.attestedAtMs, f.decidedAtMs)", "d.attestedAtMs",
			"TestWrongClocksHideNoConflict", granted),
		buildClaimMutant("a write is no earlier than its holder's clock", "writedates.go", "timeMs := max(l.timeMs, claim", "timeMs := min(l.timeMs, claim",
			"TestWrongClocksHideNoConflict", granted),
		buildClaimMutant("a forgotten write outdates older evidence", "conflicts.go", "readAtMs <= l.authorizations.GetForgottenWritesMs() ||", "",
			"TestEvidenceFromBeforeAForgottenWriteIsTooOld", granted),
		buildClaimMutant("only an attested resource is written", "writekeys.go", "(f.attestedAtMs != 0 || f.escalationEnd != 0) &&", "",
			"TestResourceThatOnlyTheProposerNamesBlocksNothing", "is CLAIM_DENIAL_CONFLICT,"),
		buildClaimMutant("only a supporting item writes a part", "tracking.go", "Parameters, p.writesParts)", "Parameters, nil)",
			"TestItemThatSupportsNoObligationWritesNoPart", "is CLAIM_DENIAL_CONFLICT,"),
		buildClaimMutant("version 3 skips a ballot with an evidence summary", "../../legacy/ledger/laterattempts.go", "if len(kept) < len(batch.Ballots) {", "if false {",
			"TestVersion3IgnoresRestrictionsAndEvidenceSummaries", "admitted attempts is"),
		buildClaimMutant("an objection is compared with its own source", "footprint.go", "isRefused && !isWithdrawn &&", "isRefused && false &&",
			"TestNewerUnrelatedItemHidesNoObjection", granted),
		buildClaimMutant("a full history hides no objection", "conflicts.go", "f.hasAttestationUpTo(forgottenMs) &&", "false &&",
			"TestFullHistoryHidesNoObjection", granted),
		mutant{
			"a validator cites a denial",
			[]patch{{"justification/objection.go", "completed[position] = objection", ""}},
			"./judge", "TestRejectionWithoutAnItemGetsTheDenialOfItsChange", "expected a rejection at",
		},
		buildClaimMutant("an approval writes all parts", "writekeys.go", "if f.escalationEnd != 0 && !yield(", "if false && !yield(",
			"TestApprovalWritesEveryPartOfItsResource", granted),
		buildClaimMutant("an objection withdraws a commit", "footprint.go", "return refusal.timeMs > timeMs", "return false",
			"TestRefusalWithdrawsACommitOnlyOnNewerAttestedEvidence", granted),
	)
}

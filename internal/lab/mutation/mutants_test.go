package mutation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const (
	moduleDirectory  = "../../.."
	simPackage       = "./internal/lab/sim"
	consensusPackage = "./internal/protocol/consensus"
)

// patch replaces the only occurrence of old in file.
type patch struct{ file, old, replacement string }

// mutant is the product without one safety rule, and the test that must then fail with the expected message.
type mutant struct {
	name                  string
	patches               []patch
	testPackage, testName string
	// expectedMessage is a regular expression. Timing decides which check sees some violations first.
	expectedMessage string
}

var mutants = []mutant{
	{
		"one vote per view", []patch{
			{"internal/protocol/consensus/voter.go", "case !proposedView.isAfter(c.voter.proposedView):", "case c.voter.proposedView.isAfter(proposedView):"},
			{"internal/protocol/consensus/voter.go", "isAfter(maxView(c.voter.votedView, c.highest.getView()))", "isAfter(c.highest.getView())"},
			{"internal/protocol/consensus/voter.go", "&& node.id != proposal.id", "&& false"},
		},
		"./internal/protocol/consensus", "TestOneVotePerView", "is true, expected false",
	},
	{
		"the tail of an index table matches its manifest",
		[]patch{{"internal/store/archive/index/cursor.go", "hashTable(tail) != o.tailDigest", "tail == nil"}},
		"./internal/store/archive/index", "TestValidTableOfAnotherRunHidesNoEntry", "expected a failure",
	},
	{
		"a page of an index table matches its tail",
		[]patch{{"internal/store/archive/index/cursor.go", "hashTable(page) != tableDigest(digests)", "page == nil"}},
		"./internal/store/archive/index", "TestValidTableOfAnotherRunHidesNoEntry", "expected a failure",
	},
	{
		"a stored manifest of the index has its validator's signature",
		[]patch{{"internal/store/archive/index/signature.go", "log.Committee.Verifier.Verify(claim)[0]", "claim.Key != nil"}},
		"./internal/store/archive/index", "TestForgedManifestHidesNoEntry", "found .* expected",
	},
	{
		"a page counts only ballots with valid signatures",
		[]patch{{"verify/ballotpage.go", "if isValid {", "if isValid || index >= 0 {"}},
		"./verify", "TestBallotSignatureIsBoundToValidatorAndEpoch", "VerifyWithPages returned",
	},
	{
		"a page counts only groups that match their attempt IDs",
		[]patch{{"verify/ballotpage.go", "ids == nil || !group.MatchesIDs(ids)", "ids == nil"}},
		"./verify", "TestPagesCountNoStatementOnAnotherAttemptAtItsPosition", "no ballot of validator 9",
	},
	{
		"a batch withholds redacted items",
		[]patch{{"internal/server/api/evidencebatch.go", "servedItems...)", "servedItems[:0]...)"}},
		"./internal/server/api", "TestRedactedItemAndRationalesAreWithheldInBothTiers", "the batch .* serves",
	},
	{
		"a failed lookup covers no entry",
		[]patch{{"internal/store/archive/index/lookup.go", "return candidates{}, c.position", "return found, c.position"}},
		"./internal/store/archive", "TestDamagedIndexChangesNoSearchResult", "found .* expected",
	},
	{
		"a run of the index belongs to the sealed history",
		[]patch{{"internal/store/archive/index/directories.go", "bytes.Equal(format.GetHeaderRoot(last), loaded.headerRoot)", "!bytes.Equal(format.GetHeaderRoot(last), nil)"}},
		"./internal/store/archive/index", "TestRunsOfAnotherHistoryAreRebuilt", "found .* expected",
	},
	{
		"a copied run of the index needs more than f senders",
		[]patch{{"internal/store/archive/index/peers.go", "x.env.Log.ByzantineCount+1", "1"}},
		"./internal/store/archive/index", "TestNewValidatorCopiesOnlyWhatMoreThanTheLiarsHave", "found .* expected",
	},
	{
		"first block of a term extends the lock",
		[]patch{{"internal/protocol/consensus/voter.go", " && !getLockedView(candidate).isAfter(parentView)", ""}},
		consensusPackage, "TestFirstBlockOfTermMustExtendTheLock", "is true, expected false",
	},
	{
		"a bundle of rationales needs more than f checks",
		[]patch{{"internal/legacy/ledger/rationales.go", "(&holders, &c.checkedBy)", "(&holders, &holders)"}},
		"./internal/protocol/ledger", "TestRationaleBundleNeedsAQuorumOfHoldersAndMoreThanFCheckers", "bundles with f checkers",
	},
	{
		"the key of a rationale depends on the salt",
		[]patch{{"internal/server/rationale/cipher.go", ", evidence.Salt))", ", nil))"}},
		simPackage, "TestGuessedEvidenceWithKnownAttestationsDecryptsNoRationale", "expected ErrNotDurable",
	},
	{
		"all attempts of a proposal have one salt_digest",
		[]patch{{"internal/protocol/ledger/admission.go", "p != nil && !bytes.Equal(p.signed.GetSaltDigest()", "false && !bytes.Equal(p.signed.GetSaltDigest()"}},
		"./internal/protocol/ledger", "TestAttemptWithAnotherSaltIsIgnoredUntilTheProposalExpires", "ignored",
	},
	{
		"a rationale waits until its salt is final",
		[]patch{{"internal/server/voting/salt.go", "GetSaltDigest()) == 0 &&", "GetSaltDigest()) < 0 &&"}},
		simPackage, "TestRationalesSurviveASaltedAttemptThatNeverBecomesAvailable", "is unreadable",
	},
	{
		"only its voter serves the plain text of a rationale",
		[]patch{{"internal/server/api/rationale.go", "isVoter || position == 0", "true"}},
		"./internal/server/api", "TestDigestThatALiarSignsOnAnotherEntryRevealsNoRedactedRationale", "returned the redacted rationale",
	},
	{
		"a validator reports only a finished conversion of its rationales",
		[]patch{{"internal/legacy/store/oldrationales/converter.go", "c.history.LogSize > 0 && c.CountUnconverted() == 0", "c.history.LogSize > 0"}},
		"./internal/store/archive", "TestOnlyAFinishedConversionIsReported", "HasConvertedRationales is true",
	},
	{
		"the quorum delay is that of the fastest quorum",
		[]patch{{"internal/protocol/consensus/latency.go", "&c.latency, c.committee.GetQuorumSize()", "&c.latency, c.committee.GetQuorumSize()+1"}},
		"./internal/protocol/consensus", "TestLiarsCannotLengthenTheQuorumDelay", "a liar still leads",
	},
	{
		"the quorum delay extends the leader's timeouts",
		[]patch{{"internal/protocol/consensus/termtimer.go", "max(timeout, delayCount*c.getQuorumDelay())", "timeout"}},
		"./internal/protocol/consensus", "TestSlowMemberOfEveryQuorumEndsNoTerm", "terms ended",
	},
	{
		"a configuration poll needs an honest member of every quorum",
		[]patch{{"internal/server/replica/configurationpoll.go", "p.current.Count() > committee", "p.current.Count() >= committee"}},
		"./internal/lab/sim", "TestPollDetectsAMissedConfigurationWithoutAClock", "the poll confirmed an outdated configuration",
	},
	{
		"the ledger rejects an action that could lose unconverted rationales",
		[]patch{{"internal/protocol/ledger/governance.go", "next.Log, l.ListUnconvertedValidators())", "next.Log, nil)"}},
		"./internal/protocol/ledger", "TestLedgerRejectsActionsThatCouldLoseUnconvertedRationales", "could lose rationales",
	},
	{
		"a committee keeps the data of all earlier ones after t losses",
		[]patch{{"genesis/shards.go", "layout.CountTolerableLosses(all) < tolerance", "layout.CountTolerableLosses(all) < tolerance-1"}},
		"./governance", "TestCommitteeCannotShrinkBelowItsEarlierShardCounts", "expected a refusal",
	},
	{
		"an unverified object adds no redundancy",
		[]patch{{"internal/store/archive/repair/repairer.go", "r.GetDamagedSegments().AddRanges(r.Reconciler.unverified...)", "r.GetDamagedSegments()"}},
		"./internal/store/archive", "TestAdoptedObjectsCountOnlyOnceVerified", "expected least_redundancy 1",
	},
	{
		"an adopted object needs the fingerprint of its shard",
		[]patch{{"internal/store/archive/repair/verifier.go", "!bytes.Equal(own, expected)", "len(own) != len(expected)"}},
		"./internal/store/archive", "TestForgedAndAbsentObjectsOfAPredecessorAreRebuilt", "has the original objects: false",
	},
	{
		"an adopted object needs the proof of each unit",
		[]patch{{"internal/store/archive/repair/verifier.go", "layout.ShardIndex); err != nil", "layout.ShardIndex); err != nil && false"}},
		"./internal/store/archive", "TestForgedAndAbsentObjectsOfAPredecessorAreRebuilt", "has the original objects: false",
	},
	{
		"fingerprints determine a codeword without f of them",
		[]patch{{"internal/store/archive/repair/verifier.go", ", v.env.Log.ByzantineCount", ", 0"}},
		"./internal/store/archive", "TestCollusionVerifiesNoForgedObject", "counts as verified with a lying peer",
	},
	{
		"only a verified object gives a fingerprint",
		[]patch{{"internal/store/archive/repair/verifier.go", "err == nil && !c.verifier.isInherited(segment)", "err == nil && segment != nil"}},
		"./internal/store/archive", "TestCollusionVerifiesNoForgedObject", "counts as verified with lying predecessors",
	},
	{
		"a rollback voids the proofs of adopted objects",
		[]patch{{"internal/store/archive/repair/reconciler.go", "r.AddSkipped(r.getStoredSegments())", "r.markUnchecked(r.getStoredSegments())"}},
		"./internal/store/archive", "TestRollbackToAForgedObjectVoidsItsVerification", "has the original objects: false",
	},
	{
		"adopted objects stay unverified after a rollback and a restart",
		[]patch{{"internal/store/archive/repair/reconciler.go", "r.AddSkipped(built)", "r.markUnchecked(built)"}},
		"./internal/store/archive", "TestRollbackToAForgedObjectVoidsItsVerification", "has the original objects: false",
	},
	{
		"an adopted confirmation of a loss needs more than f members",
		[]patch{{"internal/store/archive/repair/losses.go", "d.env.Log.ByzantineCount + 1", "1"}},
		"./internal/store/archive", "TestEarlierConfirmationOfALossNeedsMoreThanFMembers", "reports lost_evidence",
	},
	{
		"a successor reports only the loss markers that it has signed",
		[]patch{{"internal/store/archive/repair/lossmarkers.go", "!e.MayHaveAdoptedBucket()", "err == nil"}},
		"./internal/store/archive", "TestLossMarkerOfAPredecessorIsNotReported", "reports lost_evidence",
	},
	{
		"an object must keep its recorded digest",
		[]patch{{"internal/store/archive/repair/inspector.go", "case isEqual:", "case isEqual || isRecorded:"}},
		"./internal/store/archive", "TestOneScrubPassFindsASingleForgedObject", "has the original objects: false",
	},
	{
		"a fingerprint covers no redacted bundle",
		[]patch{{"internal/store/archive/repair/verifier.go", "ranges.Intersect(withheld)", "ranges.Intersect(withheld[:0])"}},
		"./internal/store/archive", "TestFingerprintCoversNoRedactedByte", "has 16 bytes, expected 0",
	},
	{
		"each rebuilt object is read after the next upload",
		[]patch{{"internal/store/archive/repair/bucketprobe.go", "p.superseded.AddRanges(p.lastRebuilt)", "p.superseded.AddRanges()"}},
		"./internal/store/archive", "TestRollbackDuringARebuildThatKeepsTheFirstObjectIsRepaired", "IsComplete is true",
	},
	{
		"a membership change relies on no unverified object",
		[]patch{{"client/membership.go", "incomplete.Union(verifying)", "incomplete"}},
		"./client", "TestUnverifiedValidatorsCountAsDepartingInAChange", "has error <nil>",
	},
	{
		"a removal needs more than f records of the conversion",
		[]patch{{"client/membership.go", "recordCount <= s.Epoch.ByzantineCount", "recordCount < s.Epoch.ByzantineCount"}},
		"./client", "TestRemovalNeedsMoreThanFRecordsOfTheConversion", "the removal has error <nil>",
	},
	{
		"the manifest alone yields no key of a rationale",
		[]patch{{"internal/server/rationale/cipher.go", "material[:secretSize]", "nil"}},
		"./internal/server/rationale", "TestTextNeedsTheContentsOfAllEvidenceItems", "decrypt text",
	},
	{
		"holders limit the rationales of each author",
		[]patch{{"internal/server/rationale/pushquota.go", "return usedBytes <= maxPushQuotaBytes", "return true"}},
		simPackage, "TestLiarStoresNoMoreThanItsBudgetOfRationales", "expected about half of the burst",
	},
	{
		"a snapshot keeps the queued rationales",
		[]patch{{"internal/store/storage/snapshot.go", "s.rationaleQueue.findFirstAddress(logEnd)", "logEnd"}},
		"./internal/store/storage", "TestRationaleQueueSurvivesSnapshotsAndRestarts", "the queue has",
	},
	{
		"the key of a rationale depends on its evidence",
		[]patch{{"internal/server/rationale/cipher.go", "*bundle.Bundle) Key {", "*bundle.Bundle) Key {\n\tevidence = &bundle.Bundle{}"}},
		simPackage, "TestRedactionAfterTheLossOfTheAuthorSparesTheOtherTextsOfItsBundle", "the key of another entry",
	},
	{
		"a converted rationale belongs to the attempt that its voter signed",
		[]patch{{"internal/legacy/store/oldrationales/votes.go", "!group.MatchesIDs(attemptIDs)", "false"}},
		"./internal/store/archive", "TestHotRationalesAreConvertedOnceBeforeAnyEviction", "expected only its own",
	},
	{
		"finality needs two rounds of one term",
		[]patch{{"internal/protocol/consensus/finality.go", " && parent.getView().term == node.getView().term", ""}},
		consensusPackage, "TestFinalityNeedsConsecutiveRoundsOfOneTerm", "certificates of two terms finalized",
	},
	{
		"an omitted item blocks the commit",
		[]patch{{"internal/protocol/ledger/decision.go", "l.omitsCitedItem(p)", "false"}},
		"./internal/protocol/ledger", "TestOmissionOfACitedItemEscalates", "omission of .* is false",
	},
	{
		"a proposer's own item binds no other client",
		[]patch{{"internal/protocol/ledger/omission.go", "isAgreed && item.isBound", "isAgreed"}},
		"./internal/protocol/ledger", "TestOmissionOfACitedItemEscalates", "omission of second-proposer is true",
	},
	{
		"more than f validators must cite an item",
		[]patch{{"internal/protocol/ledger/omission.go", "; citers.Count() > l.log.ByzantineCount", "; citers.Count() > 0"}},
		"./internal/protocol/ledger", "TestLyingJudgesNeitherAddNorHideACitedItem", "is true, expected false",
	},
	{
		"an evicted cited item still blocks",
		[]patch{{"internal/protocol/ledger/omission.go", " || l.cooldown.hasEvictedItem(key)", ""}},
		"./internal/protocol/ledger", "TestFloodOfRefusalsHidesNoOmission", "omission of .* is false",
	},
	{
		"checkers verify item fingerprints",
		[]patch{{"internal/server/evidence/inspect.go", "!bytes.Equal(v.attempt.GetItemFingerprints(),", "false && !bytes.Equal(nil,"}},
		"./internal/server/evidence", "TestInvalidAttemptFailsOnlyItsOwnCheck", "check",
	},
	{
		"an attestation has the required dependencies",
		[]patch{{"justification/case.go", "c.checkDependencies(key, value), ", ""}},
		"./internal/operator/domains", "TestAttestationWithoutItsDependencySupportsNothing", "backup_verified",
	},
	{
		"an approval is for a single use",
		[]patch{{"justification/check.go", "!attestation.GetSingleUse()", "false"}},
		"./internal/operator/domains", "TestAttestationWithoutItsDependencySupportsNothing", "owner_approval",
	},
	{
		"a holder acknowledges a batch only after the sync of its shard",
		[]patch{{"internal/server/rationale/holder.go", "!h.config.Syncer.IsSynced(a.shard.syncNumber)", "false"}},
		simPackage, "TestEverySignedRationaleIsDurable", "before its shard was durable",
	},
	{
		"a verdict awaits the finality of its attempt",
		[]patch{{"internal/server/replica/execution.go", "r.voter.AnswerRequests(executed.Result)", "r.voter.HandleFinalized(id, &ledger.Result{Admitted: executed.Result.Admitted})"}},
		simPackage, "TestCertifiedAttemptRevealsNoVerdictBeforeItsFinality", "above its finalized height",
	},
	{
		"rollback of an orphaned block",
		[]patch{{"internal/protocol/consensus/finality.go", "c.emitEffect(RollBack{})", ""}},
		simPackage, "TestOrphanedDecisionLeavesNoTrace", "has not rejoined",
	},
	{
		"fsync before a vote",
		[]patch{{"internal/server/replica/safety.go", "r.snapshots.RunWhenDurable(func() {", "r.config.Scheduler.RunAfter(0, func() {"}},
		simPackage, "TestEveryVoteAndAcknowledgementIsDurable", "before that was durable",
	},
	{
		"fsync before a storage acknowledgement",
		[]patch{{"internal/server/voting/statements.go", " && v.config.Syncer.IsSynced(t.shardSyncNumber)", ""}},
		simPackage, "TestEveryVoteAndAcknowledgementIsDurable", "acknowledged the shard",
	},
	{
		"fdatasync of the log",
		[]patch{{"internal/store/storage/wal.go", "err := w.file.SyncData()", "err := error(nil)"}},
		simPackage, "TestEveryVoteAndAcknowledgementIsDurable", "was durable",
	},
	{
		"quorum size",
		[]patch{{"signing/committee.go", "GetFaultTolerance(validatorCount))/2 + 1", "GetFaultTolerance(validatorCount))/2"}},
		simPackage, "TestTwinLeadersInSeparatePartitions", "fork|has different receipts",
	},
	{
		"start-up recovery",
		[]patch{{"internal/protocol/consensus/recovery.go", " && decideRecovery(c.getRecoveryFacts()) == maySign", ""}},
		simPackage, "TestIsolatedValidatorServesNothingAfterARestart", "before it has caught up",
	},
	{
		"views skipped after a restart",
		[]patch{{"internal/protocol/consensus/recovery.go", "votedView, skipped)", "votedView, view{round: min(skipped.round, 2)})"}},
		simPackage, "TestLeaderThatLostPowerAtItsProposalDoesNotProposeTwice", "signed two blocks",
	},
	{
		"a successor trusts the watermark that it has signed",
		[]patch{{"internal/server/replica/watermark.go", "|| w.isOwnSignature(", "|| false && w.isOwnSignature("}},
		simPackage, "TestSuccessorKeepsItsOwnWatermarkAfterARollback", "expected a wait because of its watermark",
	},
	{
		"denied votes reveal a second history",
		[]patch{{"internal/protocol/consensus/fetcher.go", "c.reportMissedView()", ""}},
		simPackage, "TestHolderWithoutItsOldBlocksReportsTheFork", "second history",
	},
	{
		"safety file before a vote",
		[]patch{{"internal/server/replica/safety.go", "effect.FileState, finishWrite)", "effect.FileState, func() {})\n\t\tfinishWrite()"}},
		simPackage, "TestEveryVoteAndAcknowledgementIsDurable", "but its safety file has",
	},
	{
		"fdatasync of the safety file",
		[]patch{{"internal/store/safety/file.go", "err = file.SyncData()", ""}},
		simPackage, "TestEveryVoteAndAcknowledgementIsDurable", "but its safety file has",
	},
	{
		"state of the safety file",
		[]patch{{"internal/protocol/consensus/safetyfile.go", "c.restoreState(state)", ""}},
		consensusPackage, "TestEveryRestoreContinuesTheHistoryOrSignsNothing", "the hosts are",
	},
	{
		"a copy of a blank safety file is invalid",
		[]patch{{"internal/server/node/blankfile.go", "suffix == localSuffix", "len(suffix) == len(localSuffix)"}},
		"./internal/server/node", "TestRestoredBlankFileGivesNoSecondFirstStart", "the safety file is present",
	},
	{
		"a copied blank file has no effect",
		[]patch{{"internal/server/node/blankfile.go", "err == nil && suffix == localSuffix", "err == nil && (true || suffix == localSuffix)"}},
		"./internal/server/node", "TestRestoredBlankFileGivesNoSecondFirstStart", "the safety file is present: true",
	},
	{
		"the data has the block that the safety file finalizes",
		[]patch{{"internal/protocol/consensus/safetyfile.go", "case header.GetRound() > 1:", "case false:"}},
		consensusPackage, "TestDataWithLaterViewsMustHaveTheEntriesOfTheSafetyFile", "isComplete is true",
	},
	{
		"a snapshot extends the stored blocks of an earlier epoch",
		[]patch{{"internal/server/statesync/consistency.go", "s.config.ListTrustedCheckpoints()...", "s.config.ListTrustedCheckpoints()[:0]..."}},
		simPackage, "TestHolderOfTheFirstHistoryInstallsNoSnapshotOfTheSecond", "expected the refusal of the snapshot",
	},
	{
		"a fetched chain reaches the trusted checkpoints",
		[]patch{{"internal/protocol/consensus/trusted.go", " && !hasSameEntries(trusted, executed)", " && false"}},
		simPackage, "TestDamagedValidatorRegainsOnlyItsOwnHistory", "the holder serves",
	},
	{
		"the certificates in the data directory are trusted",
		[]patch{{"internal/server/replica/replay.go", "r.core.TrustCheckpoints(checkpoint)", ""}},
		simPackage, "TestDamagedValidatorRegainsOnlyItsOwnHistory", "the holder serves",
	},
	{
		"trusted checkpoints outlast a restart",
		[]patch{{"internal/protocol/consensus/core.go", "c.trusted,", "nil,"}},
		simPackage, "TestDamagedValidatorRegainsOnlyItsOwnHistory", "the holder serves",
	},
	{
		"entries whose hashes are deleted are not replaced without a proof",
		[]patch{{"internal/server/statesync/consistency.go", "case size == 0:", "case size == 0, len(download.ledger.GetCatalog()) > 0 && size <= download.ledger.GetCatalog()[0].GetSubtreeFirstIndex():"}},
		simPackage, "TestForkIsReportedIfTheFirstHistoryHasChangedTheEpoch", "the log has a second history, or",
	},
	{
		"witnesses",
		[]patch{{"internal/protocol/consensus/recoveryrule.go", "f.countWitnesses() < f.countRequiredWitnesses()", "f.countWitnesses() < f.countRequiredWitnesses()-1"}},
		consensusPackage, "TestNoSignerRecoversWithoutItsCheckpoint", "recovered without a checkpoint",
	},
	{
		"later epoch in the safety file",
		[]patch{{"internal/protocol/consensus/safetyfile.go", "c.recovery.file = fileOfLaterEpoch", "c.recovery.file = filePresent"}},
		consensusPackage, "TestNoSignerRecoversWithoutItsCheckpoint", "recovered without a checkpoint",
	},
	{
		"replacement of a lost safety file",
		[]patch{{"internal/protocol/consensus/lostvotes.go", " && checkpoint.GetHeight() > r.recoveredHeight", ""}},
		consensusPackage, "TestLostSafetyFileIsReplacedOnlyAtANewCheckpoint", "expected one from round",
	},
	{
		"fence for earlier releases",
		[]patch{{"internal/store/safety/upgrade.go", "encodeWatermark(fenceHeight)", "encodeWatermark(height)"}},
		"./internal/store/safety", "TestOnlyDataThatCoversItsOwnWatermarkIsConverted", "a fence is expected",
	},
	{
		"each read of evidence passes a read barrier",
		[]patch{{"internal/server/api/currentreads.go", "lease > 0 && backend.Replica.HasReadLease(lease)", "backend.Replica.HasReadLease(max(lease, time.Minute))"}},
		"./internal/server/api", "TestValidatorThatIsCutOffServesNoRevokedClient", "expected unavailable",
	},
	{
		"a read lease starts when its ballot is signed",
		[]patch{{"internal/server/replica/readlease.go", "r.outbox.GetExecutedSequence() >= l.pending[0].sequence", "true"}},
		simPackage, "TestDelayedBlocksRenewNoReadLease", "has a read lease at height",
	},
	{
		"the receipt of a repeated submission needs a poll",
		[]patch{{"internal/server/api/currentreads.go", "response.Any().(receiptResponse).GetCertificate() == nil", "response != nil"}},
		"./internal/server/api", "TestLaggingValidatorGivesARevokedKeyNoEarlierReceipt", "returned a receipt",
	},
	{
		"the monotonic clock ends a read lease",
		[]patch{{"internal/server/replica/readlease.go", "r.environment.GetElapsed()-start.elapsed < duration", "true"}},
		simPackage, "TestWallClockThatIsSetBackExtendsNoReadLease", "has a read lease at height",
	},
	{
		"the wall clock ends a read lease",
		[]patch{{"internal/server/replica/readlease.go", "r.config.Scheduler.GetWallClockMs()-start.wallClockMs < duration.Milliseconds()", "true"}},
		simPackage, "TestSuspensionEndsTheReadLease", "has a read lease after a suspension",
	},
	{
		"a retry searches the entries of earlier versions whatever their dates",
		[]patch{{"internal/server/ingress/oldentries.go", "return old.EndIndex", "return 0"}},
		simPackage, "TestRetryFindsAPostdatedDecisionOfAnEarlierVersion", "the checker's answer is true",
	},
	{
		"a checker refuses a redacted item",
		[]patch{{"internal/server/voting/statements.go", " && v.admitItems(t)", ""}},
		simPackage, "TestLyingIngressCannotAddAnEntryWithARedactedItem", "redacted before its admission",
	},
	{
		"a resolution is kept until the window of its postdated entry ends",
		[]patch{{"internal/protocol/ledger/governance.go", "l.resolutions.addDigest(keyID, l.getAnswerTimeMs(signed))", "l.resolutions.addDigest(keyID, l.timeMs)"}},
		"./internal/protocol/ledger", "TestEscalationFromDuringAJumpCanBeResolvedAfterTheCorrection", "1 entries and 0 rejected actions",
	},
	{
		"share budget",
		[]patch{{"policy/weights.go", "w.scaleLineages(maxSharePPB)", ""}},
		simPackage, "TestHeavyLineageCannotCarryAHarmfulChange", "a harmful or uncalibrated change committed",
	},
	{
		"lineage rejection budget",
		[]patch{{"policy/tally.go", "> part.RejectionBudget", "> r.TotalWeight"}},
		"./internal/protocol/ledger", "TestCommitWaitsForTheConfirmationOfOrderedDissent", "attempt is not pending",
	},
	{
		"wait for a slow lineage",
		[]patch{{"policy/tally.go", "return (isEnforced || r.GetMinimum(lineage) == 0) &&", "return false &&"}},
		"./internal/protocol/ledger", "TestSpareMemberIsAwaitedWhileItIsResponsive", "attempt is not pending",
	},
	{
		"confirmation count",
		[]patch{{"policy/validity.go", "ConfirmedBy) > byzantineCount", "ConfirmedBy) >= byzantineCount"}},
		simPackage, "TestUnconfirmedCitationsDoNotCount", "only f validators confirmed",
	},
	{
		"storage quorum",
		[]patch{{"internal/protocol/ledger/statements.go", "storedBy.Count() >= l.log.Committee.GetQuorumSize()", "storedBy.Count() > 0"}},
		simPackage, "TestSlowEvidenceDoesNotChangeTheLeader", "validators stored the evidence",
	},
	{
		"checkers verify the client's signature",
		[]patch{{"internal/server/evidence/inspect.go", "if !results[0] {", "if false {"}},
		"./internal/server/evidence", "TestInvalidAttemptIsNeverCheckedNorRetried", "reports the forged attempt",
	},
	{
		"an attempt needs more than f checks",
		[]patch{{"internal/protocol/ledger/statements.go", "checkedBy.Count() > l.log.ByzantineCount", "checkedBy.Count() >= l.log.ByzantineCount"}},
		"./internal/protocol/ledger", "TestDecisionNeedsStorageQuorumAndChecks", "and 5 checked it",
	},
	{
		"a forged attempt reserves no key",
		[]patch{{"internal/protocol/ledger/authentication.go", "len(p.attempts) == 0 || p.attempts[0].isVerified", "len(p.attempts) >= 0"}},
		"./internal/protocol/ledger", "TestForgedAttemptReservesNoKey", "undecided proposal with other content",
	},
	{
		"a correction of ledger time revokes signatures",
		[]patch{{"internal/protocol/ledger/correction.go", "isRevoked: true", "isRevoked: false"}},
		"./internal/protocol/ledger", "TestRevokedExpiryIsRefusedOnlyIfOldStatementsWouldApply", `ignored attempts are \[\]`,
	},
	{
		"first verdict is final",
		[]patch{{"internal/protocol/ledger/votes.go", "t.hasFinalVerdict(validator) || t.deferred.hasFinalVerdict(validator)", "false"},
			{"internal/protocol/ledger/draw.go", "a.IsAskedOf(validator) && !p.votes.getAnswered().Contains(validator)", "a.IsAskedOf(validator)"}},
		simPackage, "TestFirstVerdictSurvivesARestart", "also have another verdict",
	},
	{
		"no lookup of a key during repair",
		[]patch{{"internal/server/ingress/keyindex.go", "hadGap || hasGap", "false && (hadGap || hasGap)"}},
		simPackage, "TestRetriesOutliveTheDuplicateWindow", "two decisions|has different receipts",
	},
	{
		"deadlines pause in an outage",
		[]patch{{"internal/protocol/ledger/clock.go", "max(stage.Threshold, min(stage.Threshold+stage.ByzantineWeight, stage.Weight-stage.ByzantineWeight))", "uint64(0)"}},
		simPackage, "TestOutageBelowTheThresholdDoesNotEscalate", "is OUTCOME_ESCALATED",
	},
	{
		"only an authentic attempt is judged",
		[]patch{{"internal/server/voting/judging.go", " || !t.isAuthentic", ""}},
		simPackage, "TestFaultyIngressObtainsOnlyCountedVerdicts", "times, expected 0",
	},
	{
		"early calls are limited per client",
		[]patch{{"internal/server/voting/earlycalls.go", " || e.countsByClient[client] == maxEarlyCallsPerClient", ""}},
		"./internal/server/voting", "TestEarlyCallsAreLimitedPerClient", "over the limit",
	},
	{
		"no vote precedes the finalization of its attempt",
		[]patch{{"internal/server/voting/release.go", " || !t.isCounted()", ""}},
		simPackage, "TestOrphanedAttemptsRevealNoVoteAndUseNoAttempt", "above its finalized height",
	},
	{
		"no vote on an attempt over the limit",
		[]patch{{"internal/server/voting/release.go", " && t.admitted.NeedsVotes()", ""}},
		simPackage, "TestOrphanedAttemptThatReturnsOverTheLimitRevealsNoVote", "sent votes on 4 attempts, expected 3",
	},
	{
		"load reports omit the end of an early call",
		[]patch{{"internal/server/load/judgequeue.go", "call.IsConcealed && !judge.IsRateLimit(err)", "false"}},
		"./internal/server/load", "TestEndOfAConcealedCallIsReportedOnlyOnceItIsRevealed", "a call takes 1s",
	},
	{
		"a restart repeats a dissent",
		[]patch{{"internal/server/voting/judging.go", " || v.repeatDissent(t)", ""}},
		simPackage, "TestRestartRepeatsAWithheldRejectionWithoutAJudgeCall", "called its judge 1 times after the restart",
	},
	{
		"an error that is due to the case is stored",
		[]patch{{"internal/server/voting/judgefailures.go", "v.storeDissent(t, judge.NewAbstention(reason))", ""}},
		simPackage, "TestRestartRepeatsAFailedCallOnlyAfterAFailedProbe", "expected an escalation without any",
	},
	{
		"fsync before a dissent",
		[]patch{{"internal/server/voting/dissents.go", "t.voteSyncNumber = v.config.Syncer.GetNextSyncNumber()", ""}},
		simPackage, "TestEveryDissentIsDurableBeforeItIsSent", "before it was durable",
	},
	{
		"an interrupted proposal uses an attempt",
		[]patch{{"internal/protocol/ledger/draw.go", "p.needsVotes() || ", ""}},
		"./internal/protocol/ledger", "TestInterruptedProposalUsesAnAttemptFromVersion4", "NeedsVotes of the retry",
	},
	{
		"an escalation for missing endorsements uses an attempt",
		[]patch{{"internal/protocol/ledger/decision.go", " || l.hasUsedIncompleteDraw(p, result.Reason)", ""}},
		"./internal/protocol/ledger", "TestWithheldVotesUseAnAttemptFromVersion4", "NeedsVotes of the second proposal",
	},
	{
		"a departed validator keeps its texts until more than f members have made them durable",
		[]patch{{"internal/server/rationale/handover.go", "s.confirmers.Count() > s.config.Log.ByzantineCount", "true"}},
		simPackage, "TestLyingMembersNeitherLoseNorStallTheHandoverOfRationales", "is unreadable",
	},
	{
		"only operators waive a lineage",
		[]patch{{"internal/protocol/ledger/outage.go", "\treturn \"\"\n", "\tfor _, outage := range l.outage.logged {\n\t\treturn outage.GetLineage()\n\t}\n\treturn \"\"\n"}},
		simPackage, "TestPartitionKeepsTheVetoWithContinueInOutage", "expected no waiver",
	},
	{
		"orphan: a retry inherits the verdict",
		[]patch{{"internal/server/voting/judging.go", "v.recordFirstCall(t)", ""}},
		simPackage, "TestRetryOfAnOrphanedAttemptInheritsItsVerdicts", "further judge calls, expected a refusal after none",
	},
	{
		"an entry's signature is confirmed by more than t validators",
		[]patch{{"internal/protocol/ledger/decision.go", "!l.confirmSignature(p)", "false"}},
		"./internal/protocol/ledger", "TestChecksOfTValidatorsLogNoForgedProposal", "entry count is 1",
	},
	{
		"an excluded validator's endorsement does not count",
		[]patch{{"internal/protocol/ledger/exclusion.go", "Quarantined.Union(m.excluded)", "Quarantined"}},
		"./internal/protocol/ledger", "TestEndorsementsOfAHiddenDriftDoNotCount", "pending count",
	},
	{
		"record checksum",
		[]patch{{"internal/store/storage/record.go", "binary.BigEndian.Uint32(data[checksumOffset:]) != computeChecksum(uint64(start), data[lengthOffset:length])", "false"}},
		"./internal/store/storage", "TestDamageToAnyFileIsRepaired", "differs from the model",
	},
	{
		"no snapshot below an installed one",
		[]patch{{"internal/server/statesync/snapshots.go", "s.savedHeight = snapshot.Height\n", "\n"}},
		simPackage, "TestExecutionDuringSnapshotInstallation", "store never had log size",
	},
	{
		"release of closed attempts",
		[]patch{{"internal/server/voting/voter.go", "delete(v.tasks, id)", ""}},
		simPackage, "TestStateDoesNotGrowWithHistory", "the state of node",
	},
	{
		"no memory per entry", []patch{
			{"internal/protocol/ledger/ledger.go", "type Ledger struct {", "type Ledger struct {\n\tleaked []signing.Digest"},
			{"internal/protocol/ledger/entry.go", "digest := sha256.Sum256(leaf)", "l.leaked = append(l.leaked, id)\n\tdigest := sha256.Sum256(leaf)"},
		},
		simPackage, "TestStateDoesNotGrowWithHistory", "the state of node",
	},
	{
		"lineage rejection budget of a panel",
		[]patch{{"policy/tally.go", "> part.RejectionBudget", "> part.RejectionBudget && stage == r.committee.Stage"}},
		"./policy", "TestEvaluateTallyMatchesReference", "result is .Outcome:OUTCOME_COMMITTED.*, expected OUTCOME_ESCALATED",
	},
	{
		"zone stages meet delta",
		[]patch{{"policy/zones.go", "if !r.AllowsReachingCases(source.GetReachingCases(), harmfulCases) {", "if false {"}},
		"./policy", "TestNewRuleRejectsUnsafeZoneStages", "exceed delta|2 of 50000 harmful",
	},
	{
		"the reach covers the zone stages",
		[]patch{{"policy/panel.go", "slices.ContainsFunc(r.ListStages(nil), isReached)", "isReached(r.committee.Stage)"}},
		"./internal/operator/calibration", "TestPlacementAndHarmfulCasesDetermineTheZoneStages", "with 34 wrong endorsements give",
	},
	{
		"a zone stage waits for a lineage that it lacks",
		[]patch{{"policy/tally.go", "counted = r.committee.Stage", ""}},
		"./policy", "TestZoneStageWaitsForALineageThatItLacks", "with 8 outstanding members",
	},
	{
		"the origin has no certificate",
		[]patch{{"internal/protocol/consensus/verification.go", " && c.highest.certificate != nil", ""}},
		simPackage, "TestUnsignedOriginCertificateGetsNoVote", "parent certificate has no signature",
	},
	{
		"a group for each unfinalized block",
		[]patch{{"internal/server/voting/statements.go", "return t.proposedIn", "return signing.Digest{}"}},
		simPackage, "TestVictimsOfDecoyBlocksAreCounted", "has no commit",
	},
	{
		"statements follow the attempt to another block",
		[]patch{{"internal/server/voting/statements.go", "t.proposedIn, t.sent, t.sentSequence = blockID, sentFacts{}, 0", "t.proposedIn = blockID"}},
		simPackage, "TestVictimsOfDecoyBlocksAreCounted", "has no commit",
	},
	{
		"a forged attempt has no valid expiry",
		[]patch{{"verify/full.go", "decision.verifyClientSignature(signed) == nil", "true"}},
		"./verify", "TestForgedAttemptDoesNotMakeEvidenceFresh", "fails the check",
	},
	{
		"a plan with a configured unknown value is an error",
		[]patch{{"terraform/hiddenvalues.go", "len(m.unknownPaths) == 0", "len(m.unknownPaths) >= 0"}},
		"./terraform", "TestConfiguredUnknownValueIsAnError", "error is <nil>",
	},
	{
		"a write needs a decision on each value that its plan left unknown",
		[]patch{{"terraform/application.go", " && write.matchesDecision(r.planned)", ""}},
		"./terraform", "TestDecisionDoesNotCoverAValueThatItLeftToTheProvider", "expected one with the final ACL",
	},
	{
		"a write needs the decided account",
		[]patch{{"terraform/candidates.go", ` || r.account != "" && r.account != write.Account`, ""}},
		"./terraform", "TestDecisionCoversOneWriteWithItsValuesAndAccount", "error of BeginWrite is <nil>",
	},
	{
		"a write needs a current prior state",
		[]patch{{"terraform/write.go", "hasGained && (w.Planned == nil || isMetadata) || ", ""}},
		"./terraform", "TestDeletionIsBlockedIfItsObjectHasGainedAValue", "expected one: true",
	},
	{
		"a write needs the gate of the provider proxy",
		[]patch{{"internal/operator/providerproxy/proxy.go", "return p.handleWrite(ctx, target, request)", ""}},
		"./internal/operator/providerproxy", "TestOnlyPermittedCallsReachTheProvider", "reached the provider: true",
	},
	{
		"only listed attributes of a plan are logged",
		[]patch{{"terraform/projection.go", "p.resource.isListed(block, name) && ", ""}},
		"./terraform", "TestOnlyListedAttributesAreLoggedInClearText", "expected a distinct digest",
	},
	{
		"JSON that can omit code requires the saved plan",
		[]patch{{"terraform/omissions.go", "case p.hasDeclarations():", "case true:"}},
		"./terraform", "TestJSONThatCanOmitCodeRequiresTheSavedPlan", "expected ErrSavedPlanRequired",
	},
	{
		"the read barrier needs a ballot of this run",
		[]patch{{"internal/server/replica/barrier.go", "r.outbox.GetExecutedSequence() > earlierSequence", "r.speculative.GetSequence(r.config.Self) > earlierSequence"}},
		simPackage, "TestBallotFromBeforeARestartDoesNotCompleteTheReadBarrier", "the read barrier completed",
	},
	{
		"the ingress searches before a late retry",
		[]patch{{"internal/server/ingress/submission.go", "submission.retrySearch, err = in.planRetrySearch(", "_, err = in.planRetrySearch("}},
		simPackage, "TestRetryAfterTheIdempotencyWindowGetsTheFirstDecision", "a quorum did not store the evidence",
	},
	{
		"checkers search before a late retry",
		[]patch{{"internal/server/ingress/lateretry.go", "if in.isBoundRecent(attempt, attempt.GetUndecidedAtMs()) && in.getUndatedEndIndex(attempt, attestedAtMs) == 0 { // This saves a job.", "if true {"}},
		simPackage, "TestLyingIngressCannotHaveALateRetryDecidedAgain", "two decisions",
	},
	{
		"the ledger ignores a postdated attempt",
		[]patch{{"internal/protocol/ledger/retrybound.go", "boundMs > l.timeMs+", "false && boundMs > l.timeMs+"}},
		"./internal/protocol/ledger", "TestAttemptIsAdmittedOnlyWithinTheRangeThatItsRetrySearches", "idempotency window",
	},
	{
		"a snapshot needs a consistency proof",
		[]patch{{"internal/server/statesync/snapshots.go", "s.installIfConsistent(download)", "s.install(download.ledger, download.snapshot)"}},
		simPackage, "TestHolderOfTheFirstHistoryInstallsNoSnapshotOfTheSecond", "expected the refusal of the snapshot",
	},
	{
		"a checkpoint needs a consistency proof with the pin",
		[]patch{{"client/pin.go", "response); err == nil {", "response); true {"}},
		"./client", "TestPinRefusesASecondHistoryOfAnyLength", "second history",
	},
	{
		"the pin is compared under its lock",
		[]patch{{"genesis/pin.go", "!proto.Equal(current, previous)", "!proto.Equal(current, previous) && false"}},
		"./client", "TestConcurrentUsersOfAPinAcceptOnlyOneHistory", "expected one success",
	},
	{
		"checkers derive undecided_at_ms from the proposal",
		[]patch{{"internal/server/ingress/lateretry.go", "if !isBoundCorrect ||", "if !isBoundCorrect && false ||"}},
		simPackage, "TestLyingIngressCannotHaveALateRetryDecidedAgain", "two decisions",
	},
}

// applyPatches returns the mutated content of each patched file, by absolute path.
func applyPatches(t *testing.T, patches []patch) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, p := range patches {
		path, err := filepath.Abs(filepath.Join(moduleDirectory, p.file))
		require.NoError(t, err)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(original)
		}
		if count := strings.Count(contents[path], p.old); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once: adapt the patch to the source", p.file, p.old, count)
		}
		contents[path] = strings.Replace(contents[path], p.old, p.replacement, 1)
	}
	return contents
}

func TestPatchesApply(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { applyPatches(t, m.patches) })
	}
}

func TestMutantsNameExistingTests(t *testing.T) {
	for _, m := range mutants {
		declaresTest := func(path string) bool {
			return strings.Contains(string(require.Value(os.ReadFile(path))), "func "+m.testName+"(")
		}
		if paths := require.Value(filepath.Glob(filepath.Join(moduleDirectory, m.testPackage, "*_test.go"))); !slices.ContainsFunc(paths, declaresTest) {
			t.Errorf("mutant %q: package %s has no test %s", m.name, m.testPackage, m.testName)
		}
	}
}

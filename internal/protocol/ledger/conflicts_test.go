package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	conflict          = pb.ClaimDenial_CLAIM_DENIAL_CONFLICT
	conflictUnapplied = pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_UNAPPLIED
	conflictInClaim   = pb.ClaimDenial_CLAIM_DENIAL_CONFLICT_IN_CLAIM
)

// attestItem returns an item that is attested for resource after all earlier events, and before all later ones.
func (h *harness) attestItem(resource string, dependsOn ...string) *pb.Item {
	h.nowMs += 2
	digest := signing.Hash(fmt.Sprint(h.nowMs))
	return &pb.Item{Kind: "approval", Digest: digest[:], Attestation: &pb.Attestation{Attestor: "approval-service", Resource: resource, IssuedAtMs: h.nowMs - 1, DependsOn: dependsOn}}
}

func (h *harness) attestResult(resource string, dependsOn ...string) *pb.Item {
	item := h.attestItem(resource, dependsOn...)
	item.Attestation.DescribesResult = true
	return item
}

func (h *harness) admitWithEvidence(resource string, items ...*pb.Item) signing.Digest {
	h.t.Helper()
	attempt := h.newAttempt(newProposal(fmt.Sprint("key-", h.height), resource), 60_000)
	attempt.EvidenceSummary = bundle.SummarizeEvidence(&pb.Manifest{Items: items}, resource)
	id := h.admitAttempt(0, attempt)
	h.queueEvidence(id)
	return id
}

// decideWithEvidence returns the index of the decision on a change of resource.
func (h *harness) decideWithEvidence(expected pb.Outcome, vote *pb.Vote, resource string, items ...*pb.Item) uint64 {
	h.t.Helper()
	h.queueVote(h.online, h.admitWithEvidence(resource, items...), vote)
	result := h.executeBlock(0)
	requireEqual(h.t, "number of entries", len(result.Entries), 1)
	requireEqual(h.t, "outcome", result.Entries[0].Entry.GetDecision().GetOutcome(), expected)
	return result.Entries[0].Entry.GetIndex()
}

func (h *harness) commitWithEvidence(resource string, items ...*pb.Item) uint64 {
	h.t.Helper()
	return h.decideWithEvidence(committed, newEndorsement(""), resource, items...)
}

// commitDependent commits a change of resource whose new evidence depends on the given names.
func (h *harness) commitDependent(resource string, dependsOn ...string) uint64 {
	h.t.Helper()
	return h.commitWithEvidence(resource, h.attestItem(resource, dependsOn...))
}

func (h *harness) recordResult(kind pb.ClaimKind, indexes ...uint64) {
	h.t.Helper()
	h.requireAnswer(accepted, kind, proposerName, indexes...)
}

func (h *harness) applyChanges(indexes ...uint64) {
	h.t.Helper()
	h.requireClaim(accepted, proposerName, indexes...)
	h.recordResult(pb.ClaimKind_CLAIM_KIND_APPLIED, indexes...)
}

func (h *harness) requireBlocked(expected pb.ClaimDenial, blockingIndex uint64, indexes ...uint64) {
	h.t.Helper()
	if record := h.requireClaim(expected, proposerName, indexes...); record.BlockingIndex == nil || record.GetBlockingIndex() != blockingIndex {
		h.t.Fatalf("answer is {%v}, expected blocking_index %d", record, blockingIndex)
	}
}

func (h *harness) approveEscalation(index uint64) uint64 {
	h.t.Helper()
	h.applyAction(h.draftResolution(index, true))
	return uint64(len(h.entries) - 1)
}

func TestClaimIsDeniedAfterAChangeToADependency(t *testing.T) {
	h := newClaimHarness(t)
	unrelated, primary, replica := h.commitDependent("other", "vault"), h.commitDependent("primary", "replica"), h.commitDependent("replica", "primary")
	h.requireBlocked(conflictInClaim, primary, unrelated, primary, replica)
	h.requireClaim(accepted, proposerName, primary)
	h.requireBlocked(conflictUnapplied, primary, replica)
	collectedDuringExecution := h.commitDependent("replica", "primary")
	h.requireBlocked(conflictUnapplied, primary, collectedDuringExecution)
	h.recordResult(pb.ClaimKind_CLAIM_KIND_APPLIED, primary)
	h.requireBlocked(conflict, primary, replica)
	h.requireBlocked(conflict, primary, unrelated, collectedDuringExecution)
	h.applyChanges(unrelated, h.commitDependent("replica", "primary"))
}

func TestIndependentChangesOfOneResourceDoNotConflict(t *testing.T) {
	h := newClaimHarness(t)
	indexes := []uint64{h.commitDependent("group"), h.commitDependent("group", "group#public"), h.commitDependent("group", "group#egress", "vault"), h.commitDependent("group", "vault")}
	secondPublicRule := h.commitDependent("group", "group#public")
	for _, index := range indexes {
		h.requireClaim(accepted, proposerName, index)
	}
	h.requireClaim(alreadyClaimed, proposerName, indexes[1]) // The holder's retry does not conflict with its own write.
	h.requireBlocked(conflictUnapplied, indexes[1], secondPublicRule)
}

func TestResourceThatOnlyTheProposerNamesBlocksNothing(t *testing.T) {
	h := newClaimHarness(t)
	dependent := h.commitDependent("primary", "replica", "replica#part")
	h.applyChanges(h.commitWithEvidence("replica"), h.commitWithEvidence("replica", h.attestItem("other")), h.commitDependent("other", "replica#part"))
	h.applyChanges(dependent)
}

func TestItemThatSupportsNoObligationWritesNoPart(t *testing.T) {
	h := newClaimHarness(t)
	copied := h.attestItem("group", "group#public")
	dependent := h.commitWithEvidence("group", copied)
	// The endorsers cite item 2 for an obligation of another kind, and item 4 not at all.
	h.applyChanges(h.commitWithEvidence("group", h.attestItem("group"), copied, &pb.Item{}, copied))
	// They cite item 1 for total_exposure, which does not apply to a private rule.
	ruleSet := h.attestItem("group", "group#public")
	ruleSet.Kind, ruleSet.Attestation.Attestor = "rule-set", "network-analyzer"
	h.applyChanges(h.commitWithEvidence("group", ruleSet))
	h.applyChanges(dependent)
}

func TestOnlyASharedResultLetsOneClaimWriteWhatItReads(t *testing.T) {
	h := newClaimHarness(t)
	state, first, second := h.attestItem("group", "group#public"), h.attestResult("group", "group#public"), h.attestResult("group", "group#public")
	for _, evidence := range [][2][]*pb.Item{{{state}, {state}}, {{first}, {second}}, {{first, second}, {first, second}}} {
		h.requireClaim(conflictInClaim, proposerName, h.commitWithEvidence("group", evidence[0]...), h.commitWithEvidence("group", evidence[1]...))
	}
	h.applyChanges(h.commitDependent("group"), h.commitWithEvidence("group", first), h.commitWithEvidence("group", first))
}

func TestSingleUseAttestationSupportsOneExecution(t *testing.T) {
	for _, attestorSkewMs := range []int64{0, 30_000} {
		h := newClaimHarness(t)
		attestApproval := func() *pb.Item {
			item := h.attestItem("role")
			item.Attestation.SingleUse = true
			return item
		}
		approval := attestApproval()
		approval.Attestation.IssuedAtMs += attestorSkewMs
		first, second := h.commitWithEvidence("role", approval), h.commitWithEvidence("role", approval)
		h.requireClaim(conflictInClaim, proposerName, first, second)
		h.applyChanges(first)
		h.executeBlock(attestorSkewMs)
		h.requireBlocked(conflict, first, h.commitWithEvidence("role", approval))
		h.applyChanges(h.commitWithEvidence("role", attestApproval()))
	}
}

func TestWrongClocksHideNoConflict(t *testing.T) {
	t.Run("the attestor is ahead", func(t *testing.T) {
		h := newClaimHarness(t)
		backup := h.attestItem("primary", "replica")
		backup.Attestation.IssuedAtMs += 30_000
		primary, replica := h.commitWithEvidence("primary", backup), h.commitDependent("replica")
		h.applyChanges(replica)
		h.requireBlocked(conflict, replica, primary)
	})
	t.Run("the leader holds ledger time back", func(t *testing.T) {
		h := newClaimHarness(t)
		replica, online := h.commitDependent("replica"), h.online
		h.nowMs, h.online = h.nowMs+400, newSpan(0, 0)
		backup := h.attestItem("primary", "replica")
		h.applyChanges(replica)
		h.online = online
		h.requireBlocked(conflict, replica, h.commitWithEvidence("primary", backup))
	})
}

func TestNewEvidencePassesAfterACorrectionOfLedgerTime(t *testing.T) {
	const errorMs = 30 * 24 * 60 * 60 * 1000
	h := newClaimHarness(t)
	h.executeBlock(errorMs)
	misdated, replica := h.commitDependent("other", "vault"), h.commitDependent("replica")
	h.applyChanges(replica)
	h.executeBlock(-errorMs)
	h.runFor(1000)
	requireEqual(t, "ledger time", h.ledger.GetTimeMs(), h.nowMs)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, proposerName, misdated)
	h.applyChanges(h.commitDependent("unrelated", "vault"))
	for range 2 { // The clocks may be wrong now, and have been right before.
		h.requireBlocked(conflict, replica, h.commitDependent("primary", "replica"))
		h.shiftClocks(2 * h.Log.Parameters.GetMaxProposalLifetimeMs())
	}
	for _, l := range []*Ledger{h.ledger, h.restored} { // Steady progress of that length would have the same effect.
		l.authorizations.DatesHeldUntilMs -= l.getWriteRetentionMs()
	}
	h.requireBlocked(conflict, replica, h.commitDependent("primary", "replica"))
	h.shiftClocks(h.Log.Parameters.GetMaxProposalLifetimeMs())
	h.applyChanges(h.commitDependent("primary", "replica"))
}

func TestClaimWithoutAResultCountsAsAppliedAfterTheExecutionWindow(t *testing.T) {
	const windowMs = 10_000
	h := startHarness(t, genesistest.New(4, signing.Ed25519Verifier{}, snapshotEveryBlock, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = windowMs })))
	replica, unclaimed := h.commitDependent("replica"), h.commitDependent("other")
	h.runFor(windowMs - 2000)
	h.requireClaim(accepted, proposerName, replica)
	h.commitDependent("keeps-the-page")
	h.runFor(windowMs - 2000)
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EXPIRED, proposerName, unclaimed)
	primary := h.commitDependent("primary", "replica")
	h.requireBlocked(conflictUnapplied, replica, primary)
	h.runFor(3000)
	h.requireBlocked(conflict, replica, primary)
	h.applyChanges(h.commitDependent("primary", "replica"))
}

func TestFullHistoryHidesNoObjection(t *testing.T) {
	h := newClaimHarness(t)
	commit := h.commitDependent("orders")
	h.decideWithEvidence(refused, newItemRejection(1), "orders", h.attestItem("orders"))
	for _, l := range []*Ledger{h.ledger, h.restored} { // Writes of more than maxHistoryKeys keys would have the same effect.
		l.FinishBlock()
		l.conflicts.history, l.authorizations.ForgottenWritesMs = keyTable{}, l.timeMs
	}
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, proposerName, commit)
	h.applyChanges(h.commitDependent("orders"))
}

func TestEvidenceFromBeforeAForgottenWriteIsTooOld(t *testing.T) {
	h := newClaimHarness(t)
	backup, independent := h.attestItem("primary", "replica"), h.attestItem("other")
	h.applyChanges(h.commitDependent("replica"))
	h.executeBlock(h.ledger.getWriteRetentionMs() + 1)
	h.ledger.history.jumpedMs, h.restored.history.jumpedMs = 0, 0 // The step now counts as steady progress.
	h.executeBlock(0)
	h.ledger.conflicts.history, h.restored.conflicts.history = keyTable{}, keyTable{} // Later writes would have the same effect.
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_EVIDENCE_TOO_OLD, proposerName, h.commitWithEvidence("primary", backup))
	h.applyChanges(h.commitWithEvidence("other", independent), h.commitDependent("primary", "replica"))
}

func TestFailedClaimBlocksUntilItIsWithdrawn(t *testing.T) {
	for _, isRetried := range []bool{false, true} {
		h := newClaimHarness(t)
		replica := h.commitDependent("replica")
		h.requireClaim(accepted, proposerName, replica)
		h.recordResult(pb.ClaimKind_CLAIM_KIND_FAILED, replica)
		primary := h.commitDependent("primary", "replica")
		h.requireBlocked(conflictUnapplied, replica, primary)
		if isRetried {
			h.requireClaim(alreadyClaimed, proposerName, replica)
		}
		if h.applyAction(h.draftWithdrawal(replica)); isRetried {
			h.requireBlocked(conflictUnapplied, replica, primary)
			h.recordResult(pb.ClaimKind_CLAIM_KIND_FAILED, replica)
		}
		h.requireBlocked(conflict, replica, primary)
		h.applyChanges(h.commitDependent("primary", "replica"))
	}
}

func TestRetryOfTheHolderIsValidatedAgain(t *testing.T) {
	h := newClaimHarness(t)
	primary, replica := h.commitDependent("primary", "replica"), h.commitDependent("replica")
	h.requireClaim(accepted, proposerName, primary)
	h.applyChanges(replica)
	h.requireBlocked(conflict, replica, primary)
	h.requireClaim(alreadyClaimed, "executor", primary)
}

func TestApprovedEscalationIsValidated(t *testing.T) {
	h := newClaimHarness(t)
	h.applyAction(h.draftSuspension("firewall"))
	primary := h.decideWithEvidence(escalated, newEndorsement(""), "primary", h.attestItem("primary", "replica"))
	replica := h.approveEscalation(h.decideWithEvidence(escalated, newEndorsement(""), "replica")) // The operators name its resource.
	h.applyChanges(replica)
	h.requireBlocked(conflict, replica, h.approveEscalation(primary))
}

func newItemRejection(item uint32) *pb.Vote {
	return &pb.Vote{Verdict: pb.Verdict_VERDICT_REJECT, Citations: []*pb.Citation{{Obligation: 1, Item: item}}}
}

func TestRefusalWithdrawsACommitOnlyOnNewerAttestedEvidence(t *testing.T) {
	const withdrawn = pb.ClaimDenial_CLAIM_DENIAL_REFUSED
	for name, test := range map[string]struct {
		citedItem uint32
		expected  pb.ClaimDenial
	}{
		"omitted item": {0, accepted}, "older item": {1, accepted}, "same item": {2, accepted},
		"text of the proposer": {3, accepted}, "item for another resource": {4, accepted}, "newer item": {5, withdrawn},
	} {
		t.Run(name, func(t *testing.T) {
			h := newClaimHarness(t)
			older, same := h.attestItem("orders"), h.attestItem("orders")
			commit, otherChange := h.commitWithEvidence("orders", same), h.commitDependent("users")
			refusal := h.decideWithEvidence(refused, newItemRejection(test.citedItem), "orders", older, same, &pb.Item{}, h.attestItem("users", "vault"), h.attestItem("orders"))
			if record := h.requireClaim(test.expected, proposerName, commit); test.expected == withdrawn {
				requireEqual(t, "withdrawal index", record.GetWithdrawalIndex(), refusal)
			}
			h.requireClaim(accepted, proposerName, otherChange)
			isWithdrawn := IsWithdrawnByRefusal(require.Value(h.verifier.VerifyEntry(h.entries[commit].Entry)), require.Value(h.verifier.VerifyEntry(h.entries[refusal].Entry)), h.blockVersion)
			requireEqual(t, "IsWithdrawnByRefusal", isWithdrawn, test.expected == withdrawn)
		})
	}
}

func TestNewerUnrelatedItemHidesNoObjection(t *testing.T) {
	h := newClaimHarness(t)
	attestBackup := func() *pb.Item {
		item := h.attestItem("orders")
		item.Kind = "backup"
		return item
	}
	oldBackup, approval, denial, newApproval, newBackup := attestBackup(), h.attestItem("orders"), h.attestItem("orders"), h.attestItem("orders"), attestBackup()
	commits := []uint64{h.commitWithEvidence("orders", oldBackup, approval, newBackup), h.commitWithEvidence("orders", approval, newApproval)}
	refusal := h.decideWithEvidence(refused, newItemRejection(1), "orders", denial, newBackup)
	for _, commit := range append(commits, h.commitWithEvidence("orders", approval, attestBackup())) {
		h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_REFUSED, proposerName, commit)
		isWithdrawn := IsWithdrawnByRefusal(require.Value(h.verifier.VerifyEntry(h.entries[commit].Entry)), require.Value(h.verifier.VerifyEntry(h.entries[refusal].Entry)), h.blockVersion)
		requireEqual(t, "IsWithdrawnByRefusal", isWithdrawn, true)
	}
	h.applyChanges(h.commitWithEvidence("orders", oldBackup, newApproval))
}

func TestApprovalWritesEveryPartOfItsResource(t *testing.T) {
	h := newClaimHarness(t)
	publicRule, privateRule, otherGroup := h.commitDependent("group", "group#public"), h.commitDependent("group"), h.commitDependent("other", "other#public")
	abstention := &pb.Vote{Verdict: pb.Verdict_VERDICT_ABSTAIN, AbstentionReason: pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN}
	approval := h.approveEscalation(h.decideWithEvidence(escalated, abstention, "group"))
	h.applyChanges(approval)
	h.requireBlocked(conflict, approval, publicRule)
	h.applyChanges(privateRule, otherGroup, h.commitDependent("group", "group#public"))
}

func TestUnmetObligationIsAnObjectionOnlyToAStatementAboutTheResource(t *testing.T) {
	obligations := []*pb.Obligation{
		{ItemKind: "backup", Attestors: []string{"storage"}, Predicate: "value.snapshot_at >= change.content.created_before"},
		{ItemKind: "test", Attestors: []string{"ci"}, Predicate: "value.content == change.content"},
		{ItemKind: "identity", Attestors: []string{"ci"}, Predicate: "value.principal == change.content.principal && value.mfa"},
	}
	for name, test := range map[string]struct {
		obligation uint32
		item       itemSummary
		expected   bool
	}{
		"backup":                     {1, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("storage", "backup")}, true},
		"backup by another attestor": {1, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("ci", "backup")}, false},
		"item of another kind":       {1, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("storage", "inventory")}, false},
		"single use":                 {1, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("storage", "backup"), isSingleUse: true}, false},
		"identity of some principal": {3, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("ci", "identity")}, false},
		"test of some change":        {2, itemSummary{isBound: true, sourceChecksum: bundle.ComputeSourceChecksum("ci", "test")}, false},
	} {
		requireEqual(t, name, test.item.isObjectionOf(&pb.Citation{Obligation: test.obligation}, obligations), test.expected)
	}
}

func TestMinorityOfRejectersWithdrawsNothing(t *testing.T) {
	h := startHarness(t, genesistest.New(validatorCount, signing.Ed25519Verifier{}))
	commit := h.commitDependent("orders")
	id := h.admitWithEvidence("orders", h.attestItem("orders"), &pb.Item{})
	h.queueVote(newSpan(0, 32), id, newItemRejection(1))
	h.queueVote(newSpan(32, 64), id, newItemRejection(2))
	h.requireDecision(h.executeBlock(0), refused, 0)
	h.requireClaim(accepted, proposerName, commit)
}

func TestEarlierRefusalWithdrawsACommitButNoApproval(t *testing.T) {
	h := newClaimHarness(t)
	older := h.attestItem("orders")
	h.decideWithEvidence(refused, newItemRejection(1), "orders", h.attestItem("orders"))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_REFUSED, proposerName, h.commitWithEvidence("orders", older))
	h.applyChanges(h.commitDependent("orders"))
	h.applyAction(h.draftSuspension("firewall"))
	h.applyChanges(h.approveEscalation(h.decideWithEvidence(escalated, newEndorsement(""), "orders", older)))
}

// hasValidOrder is the definition that findCycle implements, by exhaustive search.
func hasValidOrder(footprints []storedFootprint) bool {
	for offset, first := range footprints {
		rest := slices.Delete(slices.Clone(footprints), offset, offset+1)
		isOutdated := func(reader storedFootprint) bool {
			return slices.ContainsFunc(first.listWrites(), func(key conflictKey) bool {
				return reader.findDependency(key) != nil && reader.getReaderGroup(key) != first.getReaderGroup(key)
			})
		}
		if !slices.ContainsFunc(rest, isOutdated) && hasValidOrder(rest) {
			return true
		}
	}
	return len(footprints) == 0
}

func TestFindCycleAgreesWithExhaustiveSearch(t *testing.T) {
	random, cycleCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 5000 {
		footprints := make([]storedFootprint, 1+random.IntN(6))
		for offset := range footprints {
			f := &footprints[offset]
			f.entryIndex, f.resource, f.attestedAtMs = uint64(offset), fmt.Sprint(random.IntN(5)), 1
			for range random.IntN(3) {
				key := bundle.ComputeFingerprint(fmt.Append(nil, random.IntN(5)))
				f.addDependencies(key[:], dependency{resultDigest: []byte("ab")[:random.IntN(3)]})
			}
		}
		_, _, isFound := findCycle(footprints)
		if isFound == hasValidOrder(footprints) {
			t.Fatalf("findCycle reports %t for %+v", isFound, footprints)
		} else if isFound {
			cycleCount++
		}
	}
	if cycleCount < 500 || cycleCount > 4500 {
		t.Errorf("%d of 5000 claims have a cycle, expected 500 to 4500", cycleCount)
	}
}

func TestLargestClaimMayBeAChainOfDependencies(t *testing.T) {
	footprints := make([]storedFootprint, genesis.MaxClaimIndexes)
	for offset := range footprints {
		previous := dependency{key: bundle.ComputeFingerprint(fmt.Append(nil, offset-1))}
		footprints[offset].footprint = footprint{entryIndex: uint64(offset), resource: fmt.Sprint(offset), attestedAtMs: 1, dependencies: []dependency{previous}}
	}
	_, _, isFound := findCycle(footprints)
	requireEqual(t, "cycle in a chain", isFound, false)
	footprints[len(footprints)-1].resource = "-1"
	_, _, isFound = findCycle(footprints)
	requireEqual(t, "cycle in a ring", isFound, true)
}

func TestWriteHistoryKeepsOrReportsEveryWrite(t *testing.T) {
	require.SkipIfShort(t)
	const maxKeyCount, writeCount = 400_000, 3 * keyShardCount * journalBucketRecords
	for name, test := range map[string]struct {
		keyCount  int
		shardMask byte
	}{"repeated keys": {300_000, 0xff}, "one shard with several pages": {300_000, 0}, "distinct keys": {1 << 40, 0xff}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var c conflictState
			var forgottenMs int64
			random, expected := rand.New(rand.NewPCG(1, 2)), map[conflictKey]keyRecord{}
			for nowMs := int64(1); nowMs <= writeCount; nowMs++ {
				record := keyRecord{key: bundle.ComputeFingerprint(fmt.Append(nil, random.IntN(1+random.IntN(test.keyCount)))), value: nowMs, indexBits: random.Uint32()}
				record.key[0] &= test.shardMask
				expected[record.key], forgottenMs = record, c.setBoundedWrite(record, forgottenMs, nowMs, maxKeyCount)
				if nowMs%700_001 == 0 {
					var restored keyTable
					for _, b := range c.history.listBuckets() {
						require.NoError(t, restored.restoreBucket(*b))
						requireEqual(t, "bucket fits a snapshot part", len(b.data) <= MaxSnapshotPartBytes, true)
					}
					requireEqual(t, "restored record count", restored.pageRecordCount, c.history.pageRecordCount)
					c.history = restored
				}
			}
			for key, record := range expected {
				if actual := c.history.findRecord(key); actual != record && (actual.value != 0 || record.value > forgottenMs) {
					t.Fatalf("history has %v and has forgotten up to %d, expected %v", actual, forgottenMs, record)
				}
			}
			if count := c.history.pageRecordCount; count > maxKeyCount*3/2 || writeCount-forgottenMs < maxKeyCount/2 || (forgottenMs > 0) != (test.keyCount > maxKeyCount) {
				t.Errorf("history has %d keys and has forgotten %d of %d ms, with a limit of %d keys", count, forgottenMs, writeCount, maxKeyCount)
			}
		})
	}
}

func TestFootprintTableAgreesWithAMap(t *testing.T) {
	var table footprintTable
	var codec evidenceCodec
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint64]string{}
	const count = 8 * maxReencodedFootprints
	for index := range uint64(count) {
		summary := &pb.EvidenceSummary{}
		for range random.IntN(12) {
			summary.Items = append(summary.Items, &pb.ItemSummary{
				IssuedAtMs: 1 + random.Int64N(20)<<random.IntN(30), IsBound: random.IntN(4) > 0, SingleUse: random.IntN(4) == 0, SourceChecksum: random.Uint32N(3),
				Dependencies: fmt.Appendf(nil, "%08d", random.IntN(4))[:8*random.IntN(2)], ResultDigest: make([]byte, bundle.ResultDigestBytes*random.IntN(2)),
			})
		}
		change := &pb.Change{Action: fmt.Sprint(index % 3), Resource: fmt.Sprint(random.IntN(100)), Content: []string{"{}", `{"terraform":{"affects":["a",""]}}`}[random.IntN(2)]}
		f := footprint{entryIndex: index, changeKey: bundle.ComputeFingerprint(fmt.Append(nil, index)), escalationEnd: random.Uint64N(2)}
		f.addEvidence(&pb.Entry{LedgerTimeMs: random.Int64N(1 << 20), Decision: &pb.Decision{
			EvidenceSummary: signing.Marshal(summary), SignedProposal: &pb.SignedProposal{Proposal: &pb.Proposal{Change: change}},
		}}, 1<<40, nil)
		table.addFootprint(&f, 0, 1, &codec)
		expected[index] = fmt.Sprint([]storedFootprint{{footprint: f}})
	}
	for _, index := range random.Perm(count) {
		requireEqual(t, "footprint", fmt.Sprint(listStored(table, uint64(index))), expected[uint64(index)])
		table.setState(uint64(index), stateClosed, 0)
		requireEqual(t, "number of closed footprints", len(listStored(table, uint64(index))), 0)
	}
	requireEqual(t, "number of chunks", len(table), 0)
}

func TestAppliedChangesLeaveNoFootprint(t *testing.T) {
	require.SkipIfShort(t)
	l := startHarness(t, newFixture(4, addClaimants)).ledger
	for range 10 {
		firstIndex := l.frontier.End()
		appendSyntheticCommits(l, 2000)
		shared := l.buildSnapshot()
		for number := range uint64(1980) {
			claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: "executor", EntryIndexes: []uint64{firstIndex + 3*number}}
			requireEqual(t, "denial", l.acquireClaim(claim, l.timeMs).GetDenial(), accepted)
			claim.Kind = pb.ClaimKind_CLAIM_KIND_APPLIED
			l.trackResult(claim, l.timeMs, false)
		}
		_, _, err := Restore(l.log, shared.Parts) // It fails if a part has been modified.
		require.NoError(t, err)
	}
	var footprintCount, openWriteCount int
	for shard := range keyShardCount {
		for _, record := range l.conflicts.openWrites.listUpdates(uint8(shard)) {
			openWriteCount += int(record.value)
		}
	}
	for _, chunk := range l.conflicts.footprints {
		footprintCount += len(chunk.states.data)
	}
	if footprintCount < 200 || footprintCount >= 400 || openWriteCount > 0 {
		t.Errorf("200 unclaimed commits leave %d footprints and %d open writes, expected 200 to 399 and 0", footprintCount, openWriteCount)
	}
}

func TestRestoredLedgerAgreesAcrossRewritesAndExpiries(t *testing.T) {
	require.SkipIfShort(t)
	l := startHarness(t, newFixture(4, addClaimants, editParameters(func(p *pb.Parameters) { p.ExecutionWindowMs = 3000 }))).ledger
	for round := range 16 {
		restored, _, err := Restore(l.log, l.buildSnapshot().Parts)
		require.NoError(t, err)
		for _, l := range []*Ledger{l, restored} {
			firstIndex := l.frontier.End()
			appendSyntheticCommits(l, 3000)
			for number := uint64(0); round < 4 && number < 3000; number++ {
				claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: "executor", EntryIndexes: []uint64{firstIndex + 3*number}}
				requireEqual(t, "denial", l.acquireClaim(claim, l.timeMs).GetDenial(), accepted)
				if claim.Kind = pb.ClaimKind_CLAIM_KIND_APPLIED; number%5 < 3 {
					l.trackResult(claim, l.timeMs, false)
				}
			}
		}
		requireEqual(t, "snapshot digest", restored.buildSnapshot().Digest, l.buildSnapshot().Digest)
	}
	for number := range 12_000 {
		key := bundle.ComputeFingerprint(fmt.Append(nil, 3*number))
		if open, write := l.conflicts.openWrites.findRecord(key), l.conflicts.history.findRecord(key); open.value != 0 || write.value == 0 || write.indexBits != uint32(3*number) {
			t.Fatalf("entry %d has the open writes %v and the write %v after its expiry", 3*number, open, write)
		}
	}
}

func getThreadTime(b *testing.B) time.Duration {
	var now unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// BenchmarkConflictState measures one validator's state after an hour at 2,000 commits/s, each with two or three attestations, on 10,000 resources.
func BenchmarkConflictState(b *testing.B) {
	const resultLag, blocksPerSnapshot = 3 * 2000 * 30, maxReplayMs / blockIntervalMs // A result follows its claim after 30 s.
	for stepCount, name := range []string{"unclaimed", "claimed", "applied"} {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				l := startHarness(b, newFixture(4, addClaimants)).ledger
				var claimTime, snapshotTime time.Duration
				var blockTimes []time.Duration
				for blockNumber := range 3600 * 1000 / blockIntervalMs {
					firstIndex, start := l.frontier.End(), getThreadTime(b)
					appendSyntheticCommits(l, attemptsPerBlock)
					claimStart := getThreadTime(b)
					for number := range uint64(attemptsPerBlock * min(stepCount, 1)) {
						claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: "executor", EntryIndexes: []uint64{firstIndex + 3*number}}
						if record := l.acquireClaim(claim, l.timeMs); record.GetDenial() != accepted {
							b.Fatal(record)
						}
						if stepCount > 1 && firstIndex >= resultLag {
							claim.Kind, claim.EntryIndexes[0] = pb.ClaimKind_CLAIM_KIND_APPLIED, claim.EntryIndexes[0]-resultLag
							if !l.authorizations.recordResult(claim) {
								b.Fatalf("claim {%v} has no holder", claim)
							}
							l.trackResult(claim, l.timeMs, false)
						}
					}
					end := getThreadTime(b)
					claimTime, blockTimes = claimTime+end-claimStart, append(blockTimes, end-start)
					if blockNumber%blocksPerSnapshot == 0 {
						l.buildSnapshot()
						snapshotTime += getThreadTime(b) - end
					}
				}
				slices.Sort(blockTimes)
				b.ReportMetric(blockTimes[len(blockTimes)*999/1000].Seconds()*1e3, "p99.9-block-ms")
				b.ReportMetric(snapshotTime.Seconds()*1e3*blocksPerSnapshot/float64(len(blockTimes)), "snapshot-ms")
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				snapshot, start := l.buildSnapshot(), time.Now()
				_, err := snapshot.RestoreLedger(l.log)
				require.NoError(b, err)
				b.ReportMetric(time.Since(start).Seconds(), "restore-s")
				b.ReportMetric(float64(claimTime.Microseconds())/7.2e6, "us/claim")
				b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
				b.ReportMetric(float64(len(slices.Concat(snapshot.Parts...)))/1e6, "snapshot-MB")
			}
		})
	}
}

func TestChangeInsideALocationOutdatesItsSubtree(t *testing.T) {
	h := newClaimHarness(t)
	location := []string{"bucket/b", "bucket/b/*", "bucket"}
	first, second, child := h.commitDependent("first", location...), h.commitDependent("second", location...), h.commitDependent("bucket/b/x/y")
	h.applyChanges(h.commitDependent("bucket/bc/x"), h.commitWithEvidence("bucket/b/unattested"))
	h.applyChanges(first)
	h.requireClaim(accepted, proposerName, child)
	h.requireBlocked(conflictUnapplied, child, second)
	h.recordResult(pb.ClaimKind_CLAIM_KIND_APPLIED, child)
	h.requireBlocked(conflict, child, second)
	h.requireClaim(conflictInClaim, proposerName, h.commitDependent("c/x", "d/*"), h.commitDependent("d/x", "c/*"))
	h.applyChanges(h.commitDependent("second", location...))
}

func TestEachCitationOfARejectionCanWithdraw(t *testing.T) {
	h := newClaimHarness(t)
	commit, rejection := h.commitDependent("orders"), newItemRejection(1)
	rejection.Citations = append(rejection.Citations, &pb.Citation{Obligation: 1, Item: 2})
	refusal := h.decideWithEvidence(refused, rejection, "orders", &pb.Item{}, h.attestItem("orders"))
	h.requireClaim(pb.ClaimDenial_CLAIM_DENIAL_REFUSED, proposerName, commit)
	isWithdrawn := IsWithdrawnByRefusal(require.Value(h.verifier.VerifyEntry(h.entries[commit].Entry)), require.Value(h.verifier.VerifyEntry(h.entries[refusal].Entry)), h.blockVersion)
	requireEqual(t, "IsWithdrawnByRefusal", isWithdrawn, true)

	for h, secondItem := range map[*harness]uint32{newClaimHarnessInVersion(t, version3): 2, h: 1} {
		rejection.Citations[1].Item = secondItem
		h.queueVote(h.online, h.admitWithEvidence("ignored"), rejection)
		requireEqual(t, "number of entries", len(h.executeBlock(0).Entries), 0)
	}
}

func listStored(table footprintTable, entryIndexes ...uint64) []storedFootprint {
	return (&conflictState{footprints: table}).listFootprints(entryIndexes...)
}

package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	suspended = pb.EscalationReason_ESCALATION_REASON_SUSPENDED
	revoked   = pb.EscalationReason_ESCALATION_REASON_REVOKED
)

func newQuarantine(name string) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_Quarantine{Quarantine: name}}
}

func newUpgrade(version string) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_SetJudgeVersion{SetJudgeVersion: &pb.JudgeVersion{Lineage: "lineage-1", Version: version}}}
}

func newScope(resources ...string) *pb.Operation {
	return &pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: &pb.ClientScope{Client: genesistest.ClientName, Resources: resources}}}
}

func (h *harness) draftChange(operations ...*pb.Operation) *pb.SignedAction {
	h.t.Helper()
	draft, err := h.ledger.GetGovernance().DraftChange("", h.omitLaterFields(operations)...)
	require.ErrorIs(h.t, err, nil)
	return h.SignAction(draft.GetAction(), "operator-1", "operator-0")
}

// draftCalibratedChange adds the profiles that the operation requires.
func (h *harness) draftCalibratedChange(operation *pb.Operation) *pb.SignedAction {
	h.t.Helper()
	next, err := h.ledger.GetGovernance().ApplyOperations(operation)
	require.ErrorIs(h.t, err, nil)
	return h.draftChange(append(genesistest.ListProfileOperations(next.Log.Configuration), operation)...)
}

func (h *harness) draftSuspension(domain string) *pb.SignedAction {
	suspension := &pb.Suspension{Sequence: h.ledger.log.Sequence, Domain: domain}
	return h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Suspension{Suspension: suspension}}, "operator-2")
}

// buildReceipt returns a receipt without epoch proofs.
func (h *harness) buildReceipt(index uint64) *pb.Certificate {
	h.t.Helper()
	tree, entry := testonly.New(rfc6962.DefaultHasher), h.entries[index].Entry
	for _, appended := range h.entries {
		tree.AppendData(appended.Encoded)
	}
	proof, err := tree.InclusionProof(index, tree.Size())
	require.ErrorIs(h.t, err, nil)
	header := &pb.BlockHeader{Version: h.blockVersion, Epoch: h.Log.GetEpoch(), Checkpoint: h.ledger.GetCheckpoint()}
	receipt := &pb.Certificate{Version: signing.FormatVersion, LogId: h.Log.ID[:], Entry: entry, InclusionProof: proof, Checkpoint: h.CertifyHeader(header)}
	log := h.Log.GetRoot()
	if reference := entry.GetConfiguration(); reference != nil {
		log, err = h.Log.OpenVersion(h.entries[reference.GetEntryIndex()].Entry.GetGovernance().GetInstalled())
		require.ErrorIs(h.t, err, nil)
	}
	log.AttachExcerpt(receipt)
	return receipt
}

// draftResolution certifies the entry at index, whatever its outcome.
func (h *harness) draftResolution(index uint64, isApproved bool) *pb.SignedAction {
	h.t.Helper()
	receipt := h.buildReceipt(index)
	resolution := &pb.Resolution{EscalationIndex: index, Proposal: receipt.GetEntry().GetDecision().GetSignedProposal().GetProposal(), Approved: isApproved}
	signed := h.SignAction(&pb.Action{Version: signing.FormatVersion, Body: &pb.Action_Resolution{Resolution: resolution}}, "operator-0", "operator-2")
	signed.Receipt = receipt
	return signed
}

// queueAction puts the action in an extra ballot of the validator.
func (c *chain) queueAction(validator int, signed *pb.SignedAction) {
	body := &pb.Ballot{Validator: uint32(validator), SignedAction: signing.Marshal(signed)}
	c.extraBallots = append(c.extraBallots, ballot.Sign(c.Log.Committee.Scope, c.Validators[validator], body, nil))
}

// applyAction requires that the action makes the block's first entry, and returns the result without that entry.
func (h *harness) applyAction(signed *pb.SignedAction) *Result {
	h.t.Helper()
	h.queueAction(1, signed)
	result := h.executeBlock(0)
	if len(result.Entries) == 0 || !proto.Equal(result.Entries[0].Entry.GetGovernance().GetAction(), signed.GetAction()) {
		h.t.Fatalf("action made no entry: %v", result.RejectedActions)
	}
	result.Entries = result.Entries[1:]
	return result
}

func (h *harness) rejectAction(signed *pb.SignedAction) error {
	h.t.Helper()
	h.queueAction(1, signed)
	result := h.executeBlock(0)
	if len(result.Entries) != 0 || len(result.RejectedActions) != 1 {
		h.t.Fatalf("block has %d entries and %d rejected actions, expected 0 and 1", len(result.Entries), len(result.RejectedActions))
	}
	return result.RejectedActions[0].Err
}

func TestProposalPinsItsConfiguration(t *testing.T) {
	h := newHarness(t)
	pinned, stale := h.startVoting("pinned", "a"), h.newAttempt(newProposal("stale", "b"), 60_000)
	h.applyAction(h.draftCalibratedChange(newUpgrade("2")))
	h.requireIgnored(0, stale, ErrStaleConfiguration)
	// A retry under the new judges must not add their votes to those of the old ones.
	h.requireIgnored(2, h.newAttempt(newProposal("pinned", "a"), 50_000), ErrTooManyPending)
	current := h.startVoting("current", "c")

	for sequence, id := range []signing.Digest{pinned, current} {
		h.queueVote(everyone, id, newEndorsement(""))
		result := h.executeBlock(0)
		rule := h.Log.FindDomain("firewall").Rule
		if sequence == 1 {
			rule = h.ledger.log.FindDomain("firewall").Rule
		}
		requireEqual(t, "profile", signing.Digest(h.requireDecision(result, committed, 0).GetProfileDigest()), rule.Digest)
		requireEqual(t, "sequence", result.Entries[0].Entry.GetConfiguration().GetSequence(), uint64(sequence))
	}
	requireEqual(t, "configuration count", len(h.ledger.configurations), 1)
}

func TestRetryUnderANewConfigurationDiscardsEarlierVotes(t *testing.T) {
	h := newHarness(t)
	first := h.admitProposal("key", "a")
	h.queueVote(everyone, first, newEndorsement(""))
	h.applyAction(h.draftCalibratedChange(newUpgrade("2")))
	second := h.startVoting("key", "a")
	requireEqual(t, "first attempt", h.ledger.FindAttempt(first), nil)
	requireEqual(t, "verdict", h.requirePending(second).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
}

func TestSuspensionPrecedesTheVotesOfItsBlock(t *testing.T) {
	h := newHarness(t)
	available, unavailable := h.startVoting("available", "a"), h.admitProposal("unavailable", "b")
	h.queueVote(everyone, available, newEndorsement(""))
	h.queueVote(everyone, unavailable, newEndorsement(""))
	suspension := h.draftSuspension("firewall")
	h.requireDecision(h.applyAction(suspension), escalated, suspended)
	require.ErrorIs(t, h.rejectAction(suspension), governance.ErrSuperseded)

	later := h.admitProposal("later", "c")
	requireEqual(t, "NeedsVotes", h.requirePending(later).NeedsVotes(), false)
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_Resume{Resume: h.ledger.suspensions[0]}}))
	require.ErrorIs(t, h.rejectAction(suspension), governance.ErrSuperseded)
	for _, id := range []signing.Digest{unavailable, later} {
		h.queueEvidence(id)
		h.requireDecision(h.executeBlock(0), escalated, suspended)
	}
	h.queueVote(everyone, h.startVoting("resumed", "d"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestOneOperatorCannotInvalidateADraft(t *testing.T) {
	h := newHarness(t)
	change := h.draftChange(newScope("a"))
	h.applyAction(h.draftSuspension("access"))
	require.ErrorIs(t, h.rejectAction(h.SignAction(change.GetAction(), "operator-2")), governance.ErrUnauthorized)
	require.ErrorIs(t, h.rejectAction(h.SignAction(change.GetAction(), "operator-2", "operator-2")), governance.ErrUnauthorized)
	h.applyAction(change)
	require.ErrorIs(t, h.rejectAction(change), governance.ErrSuperseded)
	requireEqual(t, "suspension count", len(h.ledger.suspensions), 1)
}

func TestRevocationEscalatesOnlyTheProposalsConcerned(t *testing.T) {
	otherKey := genesistest.DeriveKey("other").GetPublicKey()
	rekeyed := &pb.Client{Name: genesistest.ClientName, PublicKey: otherKey, Roles: []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_OPERATOR}}
	for name, testCase := range map[string]struct {
		operation *pb.Operation
		isRevoked bool
	}{
		"narrower scope":  {newScope("db/*"), true},
		"covering scope":  {newScope("db/*", "net*"), false},
		"client key":      {&pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: rekeyed}}, true},
		"attestor":        {&pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: "approval-service"}}, true},
		"attestor key":    {&pb.Operation{Body: &pb.Operation_RegisterAttestor{RegisterAttestor: &pb.Attestor{Name: "approval-service", PublicKey: otherKey}}}, true},
		"unused attestor": {&pb.Operation{Body: &pb.Operation_RevokeAttestor{RevokeAttestor: "backup-service"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.queueVote(everyone, h.startVoting("key", "network"), newEndorsement(""))
			if result := h.applyAction(h.draftChange(testCase.operation)); testCase.isRevoked {
				h.requireDecision(result, escalated, revoked)
			} else {
				h.requireDecision(result, committed, 0)
			}
		})
	}
}

func TestAttemptOutsideTheScopeIsIgnored(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.draftChange(newScope("db/*", "network")))
	h.requireIgnored(0, h.newAttempt(newProposal("key", "network/a"), 60_000), ErrInvalidAttempt)
	h.admitProposal("key", "network")
}

func TestQuarantinedValidatorsNeitherCountNorConfirm(t *testing.T) {
	h := newHarness(t)
	pending := h.startVoting("pending", "a")
	h.queueVote(newSpan(0, 40), pending, newEndorsement(""))
	h.executeBlock(0)
	h.applyAction(h.draftCalibratedChange(newQuarantine("lineage-0")))
	requireEqual(t, "verdict from before the quarantine", h.requirePending(pending).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
	h.queueVote(everyone, pending, newEndorsement(""))
	// The proposal keeps the profile of its admission, and with it the lineage's minimum.
	endorsedBy := h.requireDecision(h.executeBlock(0), escalated, lineageMinimum).GetVotes().GetEndorsedBy()
	requireEqual(t, "endorsers", string(endorsedBy), string(everyone.Subtract(firstLineage).Encode()))

	id := h.startVoting("later", "b")
	h.queueVote(validatorset.New(1), id, newRejection("L1"))
	h.executeBlock(0)
	h.queueConfirmations(firstLineage, id)
	h.executeBlock(0)
	requireEqual(t, "count of unconfirmed citations", len(h.requirePending(id).ListUnconfirmed(2)), 1)
	h.queueVote(firstLineage, id, newRejection("L1"))
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestQuarantineWithoutProfilesLeavesDomainsUncalibrated(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.draftChange(newQuarantine("validator-3")))
	h.queueEvidence(h.admitProposal("key", "a"))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
}

func TestEscalationIsResolvedAtMostOnce(t *testing.T) {
	h := newHarness(t)
	h.queueVote(everyone, h.startVoting("committed", "a"), newEndorsement(""))
	h.executeBlock(0)
	h.startVoting("escalated", "b")
	h.applyAction(h.draftSuspension("firewall"))
	require.ErrorContains(t, h.rejectAction(h.draftResolution(0, true)), "expected an escalation")
	approval, denial := h.draftResolution(2, true), h.draftResolution(2, false)
	h.applyAction(denial)
	require.ErrorIs(t, h.rejectAction(approval), governance.ErrSuperseded)
	h.advanceSteadily(governance.ResolutionWindowMs + maxSteadyErrorMs - 1)
	require.ErrorIs(t, h.rejectAction(approval), governance.ErrSuperseded)
	// When the ledger forgets the resolution, the escalation is too old for another.
	h.executeBlock(1)
	requireEqual(t, "remembered resolutions", h.ledger.resolutions.countKeys(), 0)
	require.ErrorContains(t, h.rejectAction(approval), "ms old")
}

// drawAction returns nil if the log has no entry to resolve. calibrated caches the costly changes.
func (r *randomLoad) drawAction(calibrated map[string]*pb.SignedAction) *pb.SignedAction {
	state := r.ledger.GetGovernance()
	switch r.random.IntN(6) {
	case 0:
		if len(state.Suspensions) > 0 {
			return r.draftChange(&pb.Operation{Body: &pb.Operation_Resume{Resume: state.Suspensions[0]}})
		}
		return r.draftSuspension("firewall")
	case 1:
		return r.draftChange(newScope([][]string{nil, nil, {"0", "1", "2"}}[r.random.IntN(3)]...))
	case 2, 3:
		operation := newQuarantine("validator-5")
		if !state.Log.Quarantined.IsEmpty() {
			operation.Body = &pb.Operation_Release{Release: "validator-5"}
		}
		key := fmt.Sprint(state.Log.Quarantined)
		if calibrated[key] == nil {
			calibrated[key] = r.draftCalibratedChange(operation)
		}
		return r.draftChange(calibrated[key].GetAction().GetChange().GetOperations()...)
	}
	if len(r.entries) == 0 {
		return nil
	}
	return r.draftResolution(uint64(len(r.entries)-1-r.random.IntN(min(len(r.entries), 5))), r.random.IntN(2) == 0)
}

// TestRandomHistoriesWithGovernance orders actions late, repeatedly and in conflicting pairs. The harness compares each block
// with a restored ledger and verifies each entry.
func TestRandomHistoriesWithGovernance(t *testing.T) {
	require.SkipIfShort(t)
	fixture := newFixture(16, editParameters(setShortTimeouts))
	observed, calibrated := map[string]bool{}, map[string]*pb.SignedAction{}
	for seed := range uint64(6) {
		load := &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(seed, 1))}
		var actions []*pb.SignedAction
		for range 200 {
			if action := load.drawAction(calibrated); action != nil && load.random.IntN(3) == 0 {
				actions = append(actions, action)
			}
			for range min(len(actions), load.random.IntN(3)) {
				load.queueAction(load.random.IntN(3), actions[len(actions)-1-load.random.IntN(min(len(actions), 3))])
			}
			load.executeRandomBlock()
			observed["pinned configuration"] = observed["pinned configuration"] || len(load.ledger.configurations) > 1
		}
		load.requireConsistentGovernance(observed)
		load.requireDrained()
		requireEqual(t, "configuration count", len(load.ledger.configurations), 1)
	}
	for _, expected := range []string{"pinned configuration", committed.String(), suspended.String(), revoked.String(), "resolution"} {
		if !observed[expected] {
			t.Errorf("histories reached %q, but not %q", slices.Sorted(maps.Keys(observed)), expected)
		}
	}
}

// requireConsistentGovernance replays the log, and checks each commit against the state at its index.
func (h *harness) requireConsistentGovernance(observed map[string]bool) {
	h.t.Helper()
	state, actionKeys := governance.State{Log: h.Log}, map[signing.Digest]bool{}
	for _, appended := range h.entries {
		entry := appended.Entry
		if decision := entry.GetDecision(); decision != nil {
			observed[decision.GetOutcome().String()], observed[decision.GetEscalationReason().String()] = true, true
			_, permissionErr := state.Log.FindProposer(decision.GetSignedProposal().GetProposal())
			endorsers, _ := validatorset.Decode(decision.GetVotes().GetEndorsedBy(), len(h.Validators))
			isForbidden := permissionErr != nil || state.FindSuspension(decision.GetDomain()) != nil || !endorsers.Intersect(state.Log.Quarantined).IsEmpty()
			if decision.GetOutcome() == committed && isForbidden {
				h.t.Fatalf("entry %d commits despite a revocation, a suspension or a quarantine", entry.GetIndex())
			}
			if current := state.Log.FindDomain(decision.GetDomain()); decision.GetOutcome() == committed && current.Rule == nil {
				h.t.Fatalf("entry %d commits while its domain is uncalibrated", entry.GetIndex())
			}
			continue
		}
		requireEqual(h.t, "repetition of an action key", actionKeys[appended.KeyID], false)
		actionKeys[appended.KeyID] = true
		record := entry.GetGovernance()
		if record.GetAction().GetResolution() != nil {
			observed["resolution"] = true
			continue
		}
		var err error
		state, _, err = state.Apply(&pb.SignedAction{Action: record.GetAction(), Signatures: record.GetSignatures()}, entry.GetIndex(), entry.GetLedgerTimeMs())
		require.ErrorIs(h.t, err, nil)
	}
	requireEqual(h.t, "configuration digest", state.Log.GetDigest(), h.ledger.log.GetDigest())
}

func TestQuarantineAppliesToThePreparedVotesOfItsBlock(t *testing.T) {
	h := newHarness(t)
	id := h.startVoting("pending", "a")
	h.executeBlock(0) // At this height the harness prepares an orphan last.
	h.queueVote(firstLineage, id, newEndorsement(""))
	h.applyAction(h.draftCalibratedChange(newQuarantine("lineage-0")))
	requireEqual(t, "verdict", h.requirePending(id).GetVerdict(0), pb.Verdict_VERDICT_UNSPECIFIED)
}

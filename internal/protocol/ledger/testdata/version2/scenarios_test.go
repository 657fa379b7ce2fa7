package ledger

// record-histories.sh compiles this file with the tests of commit d22e779.
// Each scenario reaches a rule that differs between versions 2 and 3.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
	"github.com/pilgrim-cloud/declog/verify"
)

func (h *harness) recordMessages(messages ...proto.Message) {
	if _, usesTestSignatures := h.Log.Committee.Verifier.(signingtest.Verifier); !usesTestSignatures {
		return
	}
	for number := 0; h.historyPath == ""; number++ {
		name, _, _ := strings.Cut(strings.TrimPrefix(h.t.Name(), "TestScenario"), "/")
		path := filepath.Join(os.Getenv("OUTPUT_DIRECTORY"), fmt.Sprint(name, "-", number, ".binpb"))
		if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644); !os.IsExist(err) {
			require.NoError(h.t, file.Close())
			h.historyPath, messages = path, append([]proto.Message{h.Log.Genesis}, messages...)
		}
	}
	file := require.Value(os.OpenFile(h.historyPath, os.O_WRONLY|os.O_APPEND, 0))
	defer file.Close()
	for _, message := range messages {
		require.Value(protodelim.MarshalTo(file, message))
	}
}

func (h *harness) changeParameters(changes *pb.Parameters) {
	result := h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}}))
	header := &pb.BlockHeader{Version: 2, Epoch: h.Log.GetEpoch(), Checkpoint: result.Checkpoint}
	proof, fixture := &pb.EpochProof{Membership: h.ledger.GetNextMembership(), Certificate: h.CertifyHeader(header)}, *h.Fixture
	h.recordMessages(proof)
	fixture.Log = require.Value(h.Log.OpenEpochs(proof))
	h.Fixture, h.verifier = &fixture, verify.New(fixture.Log)
	h.ledger, _, _ = Restore(h.Log, result.Snapshot.Parts)
	h.restored, _, _ = Restore(h.Log, result.Snapshot.Parts)
	h.executeBlock(0)
}

func TestScenarioWaiverOfQuarantinedLineage(t *testing.T) {
	h := newHarness(t)
	h.applyAction(h.signWaiver("lineage-0", 60_000))
	h.applyAction(h.draftCalibratedChange(newQuarantine("lineage-0")))
	requireEqual(t, "waived_lineage", h.requireDecision(h.judgeProposal("a", everyone), committed, 0).GetWaivedLineage(), "lineage-0")
	h.requireRejected(h.draftLabel(2), "no lineage of the profile")
	suspension := h.draftSuspension("firewall")
	suspension.Receipt = h.draftLabel(2).GetReceipt()
	h.applyAction(suspension)
}

func TestScenarioUncalibratedBeforeCorrection(t *testing.T) {
	h := startHarness(t, newFixture(4))
	profile := proto.CloneOf(h.Log.FindDomain("firewall").Rule.Profile)
	profile.ExpiresAtMs = h.nowMs + dayMs
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	h.executeBlock(2 * dayMs)
	id := h.admitProposal("key", "a")
	h.executeBlock(-2 * dayMs)
	h.queueEvidence(id)
	decision := h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
	requireEqual(t, "length of profile_digest", len(decision.GetProfileDigest()), 32)
	h.requireRejected(h.draftResolution(1, true), "the commit rule gives")
}

func TestScenarioCorrections(t *testing.T) {
	h := startHarness(t, newFixture(4, editParameters(setShortTimeouts)))
	h.executeBlock(60_000)
	id := h.admitAttempt(0, h.newAttempt(newProposal("first", "a"), 3_000))
	h.queueEvidence(id)
	h.queueVote(h.online, id, newEndorsement(""))
	h.runFor(8_000)
	h.executeBlock(-dayMs)
	requireEqual(t, "ledger time is near the start", h.ledger.GetTimeMs() >= startTimeMs-maxClockStepMs, true)
	h.executeBlock(dayMs - 8_000)
	h.requireIgnored(0, h.newAttempt(newProposal("second", "b"), 3_000), ErrExpired)
}

func TestScenarioUnconfirmedDissent(t *testing.T) {
	h := newHarness(t)
	id, rejecters := h.startVoting("key", "a"), firstLineage.Subtract(validatorset.New(0, 8))
	h.queueDistinctVotes(rejecters, id, newRejection)
	h.queueVote(everyone.Subtract(rejecters), id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestScenarioUnconfirmedBacklog(t *testing.T) {
	h := newHarness(t, editParameters(setShortTimeouts))
	id := h.admitAttempt(0, h.newAttempt(newProposal("key", "a"), 5_000))
	h.queueEvidence(id)
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.runFor(3_500)
	h.queueDistinctVotes(firstLineage, id, newEndorsement)
	h.requireDecision(h.executeBlock(20), escalated, lineageMinimum)
}

func TestScenarioUnconfirmedCanary(t *testing.T) {
	h := startHarness(t, newFixture(16, addCanaryRole))
	h.queueDistinctVotes(h.online, h.startVoting("key", "a"), newEndorsement)
	h.requireDecision(h.executeBlock(20), pb.Outcome_OUTCOME_CANARY, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
}

func TestScenarioCanaryWithStoppedVoteClock(t *testing.T) {
	h := newHarness(t, addCanaryRole, editParameters(setShortTimeouts))
	h.online = newSpan(0, 51)
	h.runFor(1_500)
	id := h.admitAttempt(0, h.newAttempt(newProposal("key", "a"), 5_000))
	h.queueEvidence(id)
	h.queueVote(newSpan(0, 50), id, newEndorsement(""))
	h.runFor(3_000)
	h.requirePending(id)
}

func TestScenarioCanariesWithWithheldVote(t *testing.T) {
	h := startHarness(t, newFixture(16, addCanaryRole))
	for index := range 20 {
		h.queueVote(newSpan(1, 16), h.startVoting(fmt.Sprint(index), fmt.Sprint(index)), newEndorsement(""))
	}
	h.runFor(4_000)
	requireEqual(t, "entry count", len(h.entries), 0)
	h.runFor(1_500)
	requireEqual(t, "suspended", h.getFirewallDrift().GetSuspended(), true)
}

func TestScenarioExclusionAfterFrequentCalibrationErrors(t *testing.T) {
	h := startHarness(t, newFixture(16, addCanaryRole))
	profile := proto.CloneOf(h.Log.FindDomain("firewall").Rule.Profile)
	profile.Lineages[0].WrongEndorsements = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{160, 160}}
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	for index := range 12 {
		id, endorsers := h.startVoting(fmt.Sprint(index), fmt.Sprint(index)), newSpan(0, min(2, (index+1)%6))
		h.queueVote(endorsers, id, newEndorsement(""))
		h.queueVote(h.online.Subtract(endorsers), id, newRejection(""))
	}
	h.executeBlock(0)
}

func TestScenarioRefusalWithoutSlowLineage(t *testing.T) {
	h, slow := startHarness(t, newFixture(16)), validatorset.New(0, 8)
	for index := range 4 {
		id := h.startVoting(fmt.Sprint(index), fmt.Sprint(index))
		if index%2 == 0 {
			h.queueVote(slow, id, newEndorsement(""))
		}
		h.queueVote(h.online.Subtract(slow), id, newRejection(""))
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
}

func TestScenarioShorterWindows(t *testing.T) {
	h := startHarness(t, newFixture(4))
	orderClaim := func(kind pb.ClaimKind, index uint64) pb.ClaimDenial {
		claim := &pb.Claim{Kind: kind, Client: genesistest.ClientName, ClaimId: "run", EntryIndexes: []uint64{index}, Nonce: make([]byte, genesis.ClaimNonceLength)}
		h.queueClaims(2, signing.SignClaim(h.Log.ID, h.Client, claim, h.nowMs+60_000))
		return h.executeBlock(0).Entries[0].Entry.GetClaim().GetDenial()
	}
	claimed, unclaimed := h.commitProposal(), h.commitProposal()
	requireEqual(t, "denial", orderClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, claimed), accepted)
	h.queueVote(h.online, h.startVoting("refused", "a"), newRejection(""))
	h.requireDecision(h.executeBlock(0), refused, 0)
	h.changeParameters(&pb.Parameters{ExecutionWindowMs: 1_000, CooldownMs: 2_000, DecisionDeadlineMs: 2_000, JudgeTimeoutMs: 2_000})
	h.runFor(4_000)
	requireEqual(t, "denial", orderClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, unclaimed), pb.ClaimDenial_CLAIM_DENIAL_EXPIRED)
	requireEqual(t, "denial", orderClaim(pb.ClaimKind_CLAIM_KIND_APPLIED, claimed), accepted)
	requireEqual(t, "cooldown count", h.ledger.cooldown.exact.countKeys(), 0)
}

func TestScenarioRejectedActions(t *testing.T) {
	h := startHarness(t, newFixture(4))
	displaced := h.draftLabel(h.commitProposal())
	displaced.Signatures = append(displaced.Signatures, &pb.OperatorSignature{Operator: "former", Signature: make([]byte, 64)})
	h.requireRejected(displaced, "is not an operator")

	patterns := []string{"a"}
	for index := range 900 {
		patterns = append(patterns, fmt.Sprintf("%0100d", index))
	}
	h.applyAction(h.draftChange(newScope(patterns...)))
	proposal := newProposal("large", "a")
	proposal.Change.Content = strings.Replace(proposal.Change.Content, "release", strings.Repeat("x", 12_000), 1)
	id := h.admitAttempt(0, h.newAttempt(proposal, 60_000))
	h.queueEvidence(id)
	h.queueVote(h.online, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	h.queueAction(1, h.draftLabel(2))
	requireEqual(t, "entry count of a label above the size limit", len(h.executeBlock(0).Entries), 0)
}

func TestScenarioRandomLoad(t *testing.T) {
	short := editParameters(setShortTimeouts)
	for seed, fixture := range []*genesistest.Fixture{newFixture(16, short), newPanelFixture(16, short), newPanelFixture(16, short, addCanaryRole)} {
		load := &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(uint64(seed), 0))}
		for range 100 {
			load.executeRandomBlock()
		}
	}
}

package ledger

import (
	"fmt"
	"testing"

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

// startWithStoredProfile returns a log in version 4 whose profiles state a minimum of 2 beside a rejection budget of 5 of 8, as release 0.4 wrote them.
func startWithStoredProfile(t *testing.T, verifier signing.Verifier) *harness {
	return startInVersion(t, setMinimums(genesistest.New(validatorCount, verifier, snapshotEveryBlock), 2), version4)
}

func setMinimums(fixture *genesistest.Fixture, minimum uint64) *genesistest.Fixture {
	return editLineages(fixture, func(lineage *pb.LineageProfile) { lineage.Minimum = minimum })
}

func editLineages(fixture *genesistest.Fixture, edit func(*pb.LineageProfile)) *genesistest.Fixture {
	source := proto.CloneOf(fixture.Log.Genesis)
	for _, profile := range source.GetConfiguration().GetProfiles() {
		for _, lineage := range profile.GetLineages() {
			edit(lineage)
		}
	}
	fixture.Log = require.Value(genesis.New(source, fixture.Log.Committee.Verifier))
	return fixture
}

func startInVersion(t *testing.T, fixture *genesistest.Fixture, version uint32) *harness {
	h := &harness{chain: newChain(fixture), t: t, ledger: New(fixture.Log), restored: New(fixture.Log), verifier: verify.New(fixture.Log)}
	h.blockVersion = version
	h.executeBlock(0)
	return h
}

// decideWithStoredProfile runs both versions, and a proposal that is pending at the upgrade.
func (h *harness) decideWithStoredProfile() {
	liars, others := validatorset.New(0, 8), everyone.Subtract(firstLineage)
	h.queueVote(others.Union(liars), h.startVoting("version 4", "a"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)

	id := h.startVoting("pending at the upgrade", "b")
	h.blockVersion = signing.ProtocolVersion
	h.queueVote(others.Union(liars), id, newEndorsement(""))
	h.runFor(2_000)
	h.requirePending(id)
	h.queueVote(firstLineage.Subtract(liars), id, newRejection("/hold"))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)

	id = h.startVoting("abstentions", "c")
	h.queueVote(others.Union(liars), id, newEndorsement(""))
	h.queueVote(firstLineage.Subtract(liars), id, newAbstention(uncertain))
	requireEqual(h.t, "lineages", fmt.Sprint(h.requireDecision(h.executeBlock(0), escalated, lineageMinimum).GetLineages()), "[lineage-0]")

	h.queueVote(others.Union(validatorset.New(0, 8, 16)), h.startVoting("three endorse", "d"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestStoredProfileLeavesNoRoomToExceedABudget(t *testing.T) {
	startWithStoredProfile(t, signingtest.Verifier{}).decideWithStoredProfile()
}

func TestVerifierAppliesTheMinimumsOfTheEntrysBlock(t *testing.T) {
	h := startWithStoredProfile(t, signingtest.Verifier{})
	h.decideWithStoredProfile()
	for _, logged := range h.entries {
		if logged.Entry.GetDecision().GetOutcome() != committed {
			continue
		}
		index := logged.Entry.GetIndex()
		decision, expectedMinimum := require.Value(h.verifier.VerifyCertificate(h.buildReceipt(index))), uint64(3)
		if decision.GetProposal().GetIdempotencyKey() == "version 4" {
			expectedMinimum = 2
			decision.Entry.Decision.RaisedMinimums = true
			_, err := h.verifier.VerifyEntry(decision.Entry)
			require.ErrorContains(t, err, "the commit rule gives OUTCOME_ESCALATED")
		}
		requireEqual(t, fmt.Sprint("minimum of entry ", index), decision.Rule.GetMinimum(0), expectedMinimum)
	}
}

func TestDefectiveStoredProfileCommitsNothingFromVersion5(t *testing.T) {
	spellSource := func(userCount int) func(*pb.Genesis) {
		return func(source *pb.Genesis) {
			for index, validator := range source.GetConfiguration().GetValidators()[:userCount] {
				validator.Sources = []string{[]string{"wiki", "Wiki", "WIKI", "wikI"}[index%4]}
			}
		}
	}
	for name, test := range map[string]struct {
		commits    bool
		edit       func(*pb.Genesis)
		provenance string
	}{
		"whole sample":                   {true, spellSource(0), "votes.csv"},
		"reduced sample":                 {false, spellSource(0), "votes.csv; --min-distance 0.2"},
		"split source below a threshold": {true, spellSource(4), "votes.csv"},
		"split source of all validators": {false, spellSource(16), "votes.csv"},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(16, test.edit)
			for _, profile := range fixture.Log.Genesis.GetConfiguration().GetProfiles() {
				profile.DrawCount, profile.Provenance, profile.DeltaPpb, profile.EpsilonPpb = 1, test.provenance, 12_000_000, 12_000_000
			}
			h := startInVersion(t, editLineages(fixture, func(*pb.LineageProfile) {}), version4)
			h.queueVote(h.online, h.startVoting("version 4", "a"), newEndorsement(""))
			h.requireDecision(h.executeBlock(0), committed, 0)
			id := h.startVoting("pending at the upgrade", "b")
			h.blockVersion = signing.ProtocolVersion
			h.queueVote(h.online, id, newEndorsement(""))
			if test.commits {
				h.requireDecision(h.executeBlock(0), committed, 0)
				return
			}
			h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
			h.queueEvidence(h.admitAttempt(0, h.newAttempt(newProposal("version 5", "c"), 60_000)))
			h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
		})
	}
}

func TestPendingProposalCommitsOnlyWhileItsDomainIsCalibrated(t *testing.T) {
	editPolicy := func(h *harness, edit func(*pb.Policy)) *pb.Operation {
		revised := proto.CloneOf(h.Log.FindDomain("firewall").Policy.Source)
		edit(revised)
		return &pb.Operation{Body: &pb.Operation_SetPolicy{SetPolicy: revised}}
	}
	raiseRevision := func(source *pb.Policy) { source.Revision++ }
	for name, test := range map[string]struct {
		commits bool
		draft   func(h *harness) *pb.SignedAction
	}{
		"policy with a profile":    {true, func(h *harness) *pb.SignedAction { return h.draftCalibratedChange(editPolicy(h, raiseRevision)) }},
		"unrelated change":         {true, func(h *harness) *pb.SignedAction { return h.draftChange(newTeam("pay")) }},
		"policy without a profile": {false, func(h *harness) *pb.SignedAction { return h.draftChange(editPolicy(h, raiseRevision)) }},
		"judge version":            {false, func(h *harness) *pb.SignedAction { return h.draftChange(newUpgrade("next")) }},
		"quarantine":               {false, func(h *harness) *pb.SignedAction { return h.draftChange(newQuarantine(h.Log.Validators[0].GetName())) }},
		"observation": {false, func(h *harness) *pb.SignedAction {
			return h.draftChange(&pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: "firewall"}})
		}},
		"policy for other actions": {false, func(h *harness) *pb.SignedAction {
			return h.draftCalibratedChange(editPolicy(h, func(source *pb.Policy) { source.Actions = []string{"firewall.other"} }))
		}},
	} {
		for _, version := range []uint32{version4, signing.ProtocolVersion} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				h := startInVersion(t, newFixture(16), version)
				id := h.startVoting("key", "network")
				changeID := h.requirePending(id).GetDraw().ChangeID
				h.applyAction(test.draft(h))
				h.queueVote(h.online, id, newEndorsement(""))
				if test.commits || version == version4 {
					h.requireDecision(h.executeBlock(0), committed, 0)
					return
				}
				h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED)
				requireEqual(t, "draws in the cooldown", h.ledger.cooldown.getCount(changeID), 1)
			})
		}
	}
}

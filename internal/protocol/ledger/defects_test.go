package ledger

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const lastVersionWithDefects = 5

// omitLaterFields returns the operations as the release of the block's version drafted them.
func (h *harness) omitLaterFields(operations []*pb.Operation) (drafted []*pb.Operation) {
	for _, operation := range operations {
		if operation.GetInstallProfile() != nil && h.blockVersion <= lastVersionWithDefects {
			operation = proto.CloneOf(operation)
			operation.GetInstallProfile().DerivationVersion = 0
		}
		drafted = append(drafted, operation)
	}
	return drafted
}

// editFirewall edits the policy and the profile of the domain in which startVoting proposes.
func editFirewall(fixture *genesistest.Fixture, edit func(*pb.Policy, *pb.Profile)) *genesistest.Fixture {
	source := proto.CloneOf(fixture.Log.Genesis)
	for index, profile := range source.GetConfiguration().GetProfiles() {
		if policy := source.GetConfiguration().GetPolicies()[index]; policy.GetDomain() == "firewall" {
			edit(policy, profile)
			digest := signing.HashPolicy(policy)
			profile.PolicyDigest = digest[:]
		}
	}
	fixture.Log = require.Value(genesis.New(source, fixture.Log.Committee.Verifier))
	return fixture
}

// checkCommitsEndAtVersion6 runs a proposal before the upgrade, one that is pending at it, and a later one.
func checkCommitsEndAtVersion6(t *testing.T, fixture *genesistest.Fixture) {
	const uncalibrated = pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED
	h := startInVersion(t, fixture, lastVersionWithDefects)
	h.queueVote(everyone, h.startVoting("before the upgrade", "a"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)

	id := h.startVoting("pending at the upgrade", "b")
	h.blockVersion = signing.ProtocolVersion
	h.queueVote(everyone, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, uncalibrated)
	requireEqual(t, "bypass reason", h.ledger.findBypassReason(h.ledger.current.findDomain(h.Log.FindDomain("firewall"))), uncalibrated)
	requireEqual(t, "bypass reason of another domain", h.ledger.findBypassReason(h.ledger.current.findDomain(h.Log.FindDomain("access"))), 0)
}

func TestStoredPolicyThatCallsMayContainCommitsNothing(t *testing.T) {
	checkCommitsEndAtVersion6(t, editFirewall(newFixture(validatorCount), func(policy *pb.Policy, _ *pb.Profile) {
		policy.Obligations[0].Predicate += " && !mayContain(change.resource, 'vault')"
	}))
}

func TestStoredProfileThatMayCountMissingVotesCommitsNothing(t *testing.T) {
	checkCommitsEndAtVersion6(t, editFirewall(newFixture(validatorCount), func(_ *pb.Policy, profile *pb.Profile) {
		profile.DerivationVersion = 0
		profile.Lineages[0].UnusableRemainder = &pb.Histogram{Weights: []uint64{0}, Counts: []uint64{320}}
	}))
}

func TestProfileOfAnUnlistedDerivationCommitsNothing(t *testing.T) {
	checkCommitsEndAtVersion6(t, editFirewall(newFixture(validatorCount), func(_ *pb.Policy, profile *pb.Profile) {
		profile.DerivationVersion = 2
	}))
}

func TestProfileOfRelease05StillCommits(t *testing.T) {
	fixture := editFirewall(newFixture(validatorCount), func(_ *pb.Policy, profile *pb.Profile) { profile.DerivationVersion = 0 })
	h := startInVersion(t, fixture, signing.ProtocolVersion)
	h.queueVote(everyone, h.startVoting("key", "a"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestFieldsOfVersion6NeedItsBlocks(t *testing.T) {
	h := startInVersion(t, newFixture(validatorCount), lastVersionWithDefects)
	operation := genesistest.ListProfileOperations(h.Log.Configuration)[0]
	draft := require.Value(h.ledger.GetGovernance().DraftChange("", operation))
	signed := h.SignAction(draft.GetAction(), "operator-0", "operator-1")
	h.requireRejected(signed, "is invalid") // The block drops the field, which the signatures cover.
	h.blockVersion = signing.ProtocolVersion
	h.applyAction(signed)
}

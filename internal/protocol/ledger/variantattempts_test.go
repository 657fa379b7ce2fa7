package ledger

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const variantCooldownMs = 60_000

// newVariantHarness has policies that attest nothing.
func newVariantHarness(t *testing.T, version uint32) *harness {
	return startInVersion(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.CooldownMs = variantCooldownMs }), func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate, obligation.BoundToResource = "value.ok", false
			}
		}
	}), version)
}

func (h *harness) newVariant(resource string, number int) *pb.Attempt {
	proposal := newProposal(fmt.Sprint(resource, number), resource)
	proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
	return h.newAttempt(proposal, 60_000)
}

func (h *harness) decideVariant(id signing.Digest, vote *pb.Vote, outcome pb.Outcome, reason pb.EscalationReason) {
	h.t.Helper()
	h.queueEvidence(id)
	h.queueVote(h.online, id, vote)
	h.requireDecision(h.executeBlock(0), outcome, reason)
}

func TestRewordingGivesNoDrawBeyondTheAttemptLimit(t *testing.T) {
	for _, version := range []uint32{version4, signing.ProtocolVersion} {
		h := newVariantHarness(t, version)
		limit := int(h.Log.Parameters.GetMaxAttemptsPerChange())
		for number := range limit {
			h.decideVariant(h.admitAttempt(0, h.newVariant("edge", number)), newRejection("/0"), refused, 0)
		}
		id := h.admitAttempt(0, h.newVariant("edge", limit))
		if version == version4 {
			h.decideVariant(id, newEndorsement(""), committed, 0)
			continue
		}
		requireEqual(t, "NeedsVotes", h.requirePending(id).NeedsVotes(), false)
		h.decideVariant(id, newEndorsement(""), escalated, attemptLimitReason)
		for _, spelling := range []string{"edge/", "Edge", "./edge", "edge/ "} {
			h.decideVariant(h.admitAttempt(0, h.newVariant(spelling, 0)), newEndorsement(""), escalated, attemptLimitReason)
		}
		h.decideVariant(h.admitAttempt(0, h.newVariant("other", 0)), newEndorsement(""), committed, 0)
		h.runFor(variantCooldownMs + 2000)
		h.decideVariant(h.admitAttempt(0, h.newVariant("edge", limit+1)), newEndorsement(""), committed, 0)
	}
}

func TestBurstOfVariantsGetsNoDrawBeyondTheAttemptLimit(t *testing.T) {
	h := newVariantHarness(t, signing.ProtocolVersion)
	limit := int(h.Log.Parameters.GetMaxAttemptsPerChange())
	var pending []signing.Digest
	for number := range limit {
		pending = append(pending, h.admitAttempt(0, h.newVariant("edge", number)))
	}
	h.admitAttempt(1, h.newVariant("edge", 0)) // A retry needs no further attempt.
	h.requireIgnored(0, h.newVariant("edge", limit), ErrTooManyVariants)
	h.decideVariant(pending[0], newRejection("/0"), refused, 0)
	h.requireIgnored(0, h.newVariant("edge", limit), ErrTooManyVariants)
	h.decideVariant(pending[1], newEndorsement(""), committed, 0)
	h.decideVariant(h.admitAttempt(0, h.newVariant("edge", limit)), newEndorsement(""), committed, 0)
}

func TestCallersShareTheAttemptsOfTheirGateway(t *testing.T) {
	h := startUnattestedGatewayHarness(t, signing.ProtocolVersion)
	limit := int(h.Log.Parameters.GetMaxAttemptsPerChange())
	for number := range gatewayLimitFactor {
		caller := fmt.Sprint("agent-", number)
		h.refuseVariants(caller, limit)
		h.decideVariant(h.admitAttempt(0, h.newVariantCall(caller, -1)), newEndorsement(""), escalated, attemptLimitReason)
	}
	h.decideVariant(h.admitAttempt(0, h.newVariantCall("new-agent", 0)), newEndorsement(""), escalated, attemptLimitReason)
}

func TestEscalationsOfVariantsAreThrottled(t *testing.T) {
	h := startUnattestedGatewayHarness(t, signing.ProtocolVersion)
	h.refuseVariants("looping", int(h.Log.Parameters.GetMaxAttemptsPerChange()))
	for number := range unjudgedAllowance {
		h.decideVariant(h.admitAttempt(0, h.newVariantCall("looping", -2-number)), newEndorsement(""), escalated, attemptLimitReason)
	}
	h.requireIgnored(0, h.newVariantCall("looping", -1), ErrThrottled)
}

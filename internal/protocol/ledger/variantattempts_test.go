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
	return startInVersion(t, newFixture(4, editParameters(func(p *pb.Parameters) { p.CooldownMs = variantCooldownMs }), removeAttestedFields), version)
}

func removeAttestedFields(source *pb.Genesis) {
	for _, edited := range source.GetConfiguration().GetPolicies() {
		for _, obligation := range edited.GetObligations() {
			obligation.Predicate, obligation.BoundToResource = "value.ok", false
		}
	}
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

func TestVariantLimitsOfCallersAndTheirGatewaySpanUnattestedResources(t *testing.T) {
	h := startInVersion(t, newFixture(4, addGatewayRoles, editParameters(func(p *pb.Parameters) { p.CooldownMs = variantCooldownMs }), removeAttestedFields), signing.ProtocolVersion)
	newCall := func(caller string, number int) *pb.Attempt {
		name := fmt.Sprint(caller, "/", number)
		proposal := newProposal(name, name)
		proposal.Caller = caller
		return h.newAttempt(proposal, 60_000)
	}
	refuseCalls := func(caller string, callCount int) {
		var ids []signing.Digest
		for number := range callCount {
			ids = append(ids, h.queueAttempt(number%4, newCall(caller, number)))
		}
		h.executeBlock(0)
		for _, id := range ids {
			h.queueEvidence(id)
			h.queueVote(h.online, id, newRejection("/0"))
		}
		requireEqual(t, "refused count of "+caller, len(h.executeBlock(0).Entries), callCount)
	}
	// The draws beyond a caller's limit do not count for its gateway.
	refuseCalls("looping", maxGatewayVariantDraws)
	h.requireIgnored(0, newCall("looping", -1), ErrThrottled)
	for number := range gatewayLimitFactor - 2 {
		refuseCalls(fmt.Sprint("agent-", number), maxVariantDraws)
	}
	refuseCalls("penultimate", maxVariantDraws-1)
	endorsed := h.admitAttempt(0, newCall("endorsed", 0))
	refuseCalls("last", 1)
	h.decideVariant(endorsed, newEndorsement(""), escalated, attemptLimitReason)
	h.requireIgnored(0, newCall("new-agent", 0), ErrThrottled)
	h.runFor(variantCooldownMs + 2000)
	h.admitAttempt(0, newCall("new-agent", 0))
}

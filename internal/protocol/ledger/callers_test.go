package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func addGatewayRoles(source *pb.Genesis) {
	for _, client := range source.GetConfiguration().GetClients() {
		client.Roles = append(client.Roles, pb.Role_ROLE_GATEWAY)
	}
}

func (h *harness) newUncalibratedCall(caller string, number int) *pb.Attempt {
	proposal := newProposal(fmt.Sprint(caller, "/", number), fmt.Sprint(caller, "/", number))
	proposal.Change.Action, proposal.Caller = "dns.update", caller
	return h.newAttempt(proposal, 60_000)
}

func (h *harness) exhaustAllowance(caller string) {
	var ids []signing.Digest
	for number := range unjudgedAllowance {
		ids = append(ids, h.queueAttempt(number%validatorCount, h.newUncalibratedCall(caller, number)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
	}
	requireEqual(h.t, "escalated count of "+caller, len(h.executeBlock(0).Entries), unjudgedAllowance)
}

func TestCallerRequiresTheGatewayRole(t *testing.T) {
	h := newHarness(t)
	h.requireIgnored(0, h.newUncalibratedCall("agent", 0), ErrInvalidAttempt)
}

func TestCallersAreThrottledSeparatelyUpToTheGatewayAllowance(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addGatewayRoles)
	for number := range gatewayAllowance / unjudgedAllowance {
		caller := fmt.Sprint("agent-", number)
		h.exhaustAllowance(caller)
		h.requireIgnored(0, h.newUncalibratedCall(caller, -1), ErrThrottled)
	}
	h.requireIgnored(0, h.newUncalibratedCall("new-agent", 0), ErrThrottled)
}

func startUnattestedGatewayHarness(t *testing.T, version uint32) *harness {
	return startInVersion(t, newFixture(4, addGatewayRoles, editParameters(func(p *pb.Parameters) { p.CooldownMs = 60_000 }), func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate = "value.ok"
			}
		}
	}), version)
}

func (h *harness) newVariantCall(caller string, number int) *pb.Attempt {
	name := fmt.Sprint(caller, "/", number)
	proposal := newProposal(name, "edge")
	proposal.Caller, proposal.Change.Content = caller, strings.Replace(proposal.GetChange().GetContent(), "release", name, 1)
	return h.newAttempt(proposal, 60_000)
}

// refuseVariants admits all variants before it refuses the first.
func (h *harness) refuseVariants(caller string, variantCount int) {
	var ids []signing.Digest
	for number := range variantCount {
		ids = append(ids, h.queueAttempt(number%4, h.newVariantCall(caller, number)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
		h.queueVote(h.online, id, newRejection("/0"))
	}
	requireEqual(h.t, "refused count of "+caller, len(h.executeBlock(0).Entries), variantCount)
}

// refuseSpreadCalls admits all variants before it refuses the first.
func (h *harness) refuseSpreadCalls(caller string, variantCount int) {
	var ids []signing.Digest
	for number := range variantCount {
		ids = append(ids, h.queueAttempt(number%4, h.newSpreadCall(caller, number)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
		h.queueVote(h.online, id, newRejection("/0"))
	}
	requireEqual(h.t, "refused count of "+caller, len(h.executeBlock(0).Entries), variantCount)
}

// startUnboundGatewayHarness attests no resource either, so the changes of all resources are variants of each other.
func startUnboundGatewayHarness(t *testing.T) *harness {
	setCooldown := editParameters(func(p *pb.Parameters) { p.CooldownMs = 60_000 })
	return startHarness(t, newFixture(4, addGatewayRoles, setCooldown, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate, obligation.BoundToResource = "value.ok", false
			}
		}
	}))
}

// newSpreadCall has a resource of its own, so that the attempts of one resource do not limit it.
func (h *harness) newSpreadCall(caller string, number int) *pb.Attempt {
	name := fmt.Sprint(caller, "-", number)
	proposal := newProposal(name, name)
	proposal.Caller = caller
	return h.newAttempt(proposal, 60_000)
}

func TestVariantLimitOfOneCallerThrottlesNoOther(t *testing.T) {
	for _, variantCount := range []int{maxVariantDraws, maxGatewayVariantDraws} {
		h := startUnboundGatewayHarness(t)
		h.refuseSpreadCalls("looping", variantCount)
		h.requireIgnored(0, h.newSpreadCall("looping", -1), ErrThrottled)
		require.NoError(t, h.ledger.CheckAdmission(h.newSpreadCall("other", -1).GetSignedProposal(), signing.Digest{}))
	}
}

func TestCallersShareTheVariantLimitOfTheirGateway(t *testing.T) {
	h := startUnboundGatewayHarness(t)
	for number := range 32 {
		h.refuseSpreadCalls(fmt.Sprint("agent-", number), maxGatewayVariantDraws/32-1)
	}
	h.refuseSpreadCalls("agent-32", 31)
	endorsed := h.admitAttempt(0, h.newSpreadCall("endorsed", 0))
	h.queueEvidence(endorsed)
	h.refuseSpreadCalls("last", 1)

	h.queueVote(h.online, endorsed, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	h.requireIgnored(0, h.newSpreadCall("new-agent", 0), ErrThrottled)
	h.runFor(62_000)
	h.admitAttempt(0, h.newSpreadCall("new-agent", 0))
}

func TestCallerMakesItsBallotMalformedInVersion3(t *testing.T) {
	h := newHarness(t, addGatewayRoles)
	h.blockVersion = 3
	h.queueAttempt(0, h.newUncalibratedCall("", 0))
	h.queueAttempt(0, h.newUncalibratedCall("agent", 0))
	h.queueAttempt(1, h.newUncalibratedCall("", 1))
	h.executeBlock(0)
	requireEqual(t, "pending count", len(h.ledger.pending), 1)
}

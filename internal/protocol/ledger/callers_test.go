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

func TestVariantLimitOfOneCallerThrottlesNoOther(t *testing.T) {
	h := startHarness(t, newFixture(4, addGatewayRoles, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate = "value.ok"
			}
		}
	}))
	newVariant := func(caller string, number int) *pb.Attempt {
		proposal := newProposal(fmt.Sprint(caller, number), "edge")
		proposal.Caller, proposal.Change.Content = caller, strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
		return h.newAttempt(proposal, 60_000)
	}
	for number := range maxVariantDraws {
		id := h.admitAttempt(0, newVariant("looping", number))
		h.queueEvidence(id)
		h.queueVote(h.online, id, newRejection("/0"))
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
	h.requireIgnored(0, newVariant("looping", -1), ErrThrottled)
	require.NoError(t, h.ledger.CheckAdmission(newVariant("other", -1).GetSignedProposal(), signing.Digest{}))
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

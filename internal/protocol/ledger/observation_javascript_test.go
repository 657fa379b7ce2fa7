//go:build integration

package ledger

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestJavaScriptAndGoVerifyObservations(t *testing.T) {
	const commit, escalation, observation = 0, 3, 4
	h := newClaimHarness(t)
	h.commitProposal()
	h.applyAction(h.draftChange(startFirewallObservation))
	pending := h.startVoting("observed", "a")
	h.applyAction(h.draftSuspension("firewall"))
	h.queueEvidence(h.admitProposal("suspended", "b"))
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_SUSPENDED)
	h.queueVote(h.online, pending, newEndorsement(""))
	h.requireDecision(h.executeBlock(0), observedOutcome, 0)

	forgeOutcome := func(index uint64, outcome pb.Outcome, reason pb.EscalationReason) *pb.Certificate {
		return h.forgeReceipt(index, func(c *pb.Certificate) { c.Entry.Decision.Outcome, c.Entry.Decision.EscalationReason = outcome, reason })
	}
	h.checkBothVerifiers([]*pb.Certificate{h.buildReceipt(commit), h.buildReceipt(escalation), forgeOutcome(observation, observedOutcome, 0)}, []*pb.Certificate{
		forgeOutcome(commit, observedOutcome, 0),
		forgeOutcome(observation, committed, 0),
		forgeOutcome(observation, escalated, pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED),
		h.forgeReceipt(observation, func(c *pb.Certificate) {
			removed := h.Log.FindDomain("firewall").Rule
			c.Entry.Decision.Outcome, c.Entry.Decision.ProfileDigest, c.Profile = committed, removed.Digest[:], removed.Profile
		}),
	})
}

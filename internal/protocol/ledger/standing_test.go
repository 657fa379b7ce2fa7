package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRewordedChangesUnderAStandingApprovalShareALimit(t *testing.T) {
	requireStandingLimit(startInVersion(t, newFixture(4), version4), maxVariantDraws)
	h := startHarness(t, newFixture(4))
	requireStandingLimit(h, int(h.Log.Parameters.GetMaxAttemptsPerChange()))
}

func requireStandingLimit(h *harness, drawCount int) {
	queueVariant := h.newVariantQueue()
	for range drawCount {
		queueVariant("edge", newRejection("/0"), justification.StandingDependency)
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
	queueVariant("edge", newEndorsement(""), justification.StandingDependency)
	h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	queueVariant("edge", newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	queueVariant("other", newEndorsement(""), justification.StandingDependency)
	h.requireDecision(h.executeBlock(0), committed, 0)
}

// newVariantQueue returns a function that queues the votes on a further rewording, whose approval has the dependencies dependsOn.
func (h *harness) newVariantQueue() func(resource string, vote *pb.Vote, dependsOn ...string) {
	number := 0
	return func(resource string, vote *pb.Vote, dependsOn ...string) {
		number++
		proposal := newProposal(fmt.Sprint(number), resource)
		proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
		attempt, approval := h.newAttempt(proposal, 60_000), &pb.Attestation{Resource: proposal.GetChange().GetResource(), IssuedAtMs: 1, SingleUse: true, DependsOn: dependsOn}
		attempt.EvidenceSummary = bundle.SummarizeEvidence(&pb.Manifest{Items: []*pb.Item{{Kind: "approval", Attestation: approval}}}, approval.GetResource())
		id := h.admitAttempt(0, attempt)
		h.queueEvidence(id)
		h.queueVote(h.online, id, vote)
	}
}

func TestOtherNamesUnderAStandingApprovalGiveNoFurtherDraws(t *testing.T) {
	for _, isNormalized := range []bool{true, false} {
		h := startHarness(t, newFixture(4))
		queueVariant, drawCount, suffix := h.newVariantQueue(), maxVariantDraws, "?"
		if isNormalized {
			drawCount, suffix = int(h.Log.Parameters.GetMaxAttemptsPerChange()), "/"
		}
		for number := range drawCount {
			queueVariant("edge"+strings.Repeat(suffix, number), newRejection("/0"), justification.StandingDependency)
			h.requireDecision(h.executeBlock(0), refused, 0)
		}
		queueVariant("edge"+strings.Repeat(suffix, drawCount), newEndorsement(""), justification.StandingDependency)
		h.requireDecision(h.executeBlock(0), escalated, attemptLimitReason)
		queueVariant("edge", newEndorsement(""))
		h.requireDecision(h.executeBlock(0), committed, 0)
	}
}

package verify

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestDecisionsMustCoverExactlyOnePlan(t *testing.T) {
	newDecision := func(resource, content string) *Decision {
		proposal := &pb.Proposal{Change: &pb.Change{Action: "data.delete", Resource: resource, Content: content}}
		return &Decision{Entry: &pb.Entry{Decision: &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: proposal}}}}
	}
	first, second := newDecision("a", `{"terraform":{"plan":"1"}}`), newDecision("b", `{"terraform":{"plan":"1"}}`)
	foreign, single := newDecision("b", `{"terraform":{"plan":"2"}}`), newDecision("c", `{}`)
	plan := []*pb.Change{first.GetProposal().GetChange(), second.GetProposal().GetChange()}
	require.NoError(t, CheckWholePlan(plan, first, second))
	require.NoError(t, CheckWholePlan(nil, single))
	require.ErrorIs(t, CheckWholePlan(nil, single, first), ErrPartialPlan)
	for _, decisions := range [][]*Decision{{first}, {first, first}, {first, foreign}, {first, second, single}} {
		require.ErrorIs(t, CheckWholePlan(plan, decisions...), ErrPartialPlan)
	}
}

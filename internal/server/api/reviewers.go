package api

import (
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// reviewerProcedures lists what a reviewer may call. Each handler that returns a part of the log applies the reviewer's scope.
var reviewerProcedures = []string{
	declogv1connect.DecisionServiceGetDecisionProcedure,
	declogv1connect.DecisionServiceListEscalationsProcedure,
	declogv1connect.DecisionServiceGetEvidenceProcedure,
	declogv1connect.DecisionServiceGetStatusProcedure,
	declogv1connect.DecisionServiceGetConfigurationProcedure,
	declogv1connect.DecisionServiceProveConsistencyProcedure,
	declogv1connect.DecisionServiceSubmitActionProcedure,
}

// findKeyOwner returns the client or the reviewer that has publicKey, or nil.
func findKeyOwner(log *genesis.Log, publicKey []byte) *genesis.Client {
	if client := log.FindClientByKey(publicKey); client != nil {
		return client
	}
	return log.FindReviewerByKey(publicKey)
}

func hasSameTeams(first, second *genesis.Client) bool {
	return first == second || slices.EqualFunc(first.Teams, second.Teams, func(a, b *pb.ReviewerTeam) bool { return proto.Equal(a, b) })
}

// checkReviewerAccess limits a reviewer to the escalations of the resources in its scope, and to their resolutions.
func checkReviewerAccess(client *genesis.Client, entry *pb.Entry) error {
	if !client.IsReviewer() {
		return nil
	}
	proposal := entry.GetGovernance().GetAction().GetResolution().GetProposal()
	if entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_ESCALATED {
		proposal = entry.GetDecision().GetSignedProposal().GetProposal()
	}
	if proposal == nil || !client.ReviewsResource(proposal.GetChange().GetResource()) {
		return newError(connect.CodePermissionDenied, "entry %d is no escalation or resolution in the scope of reviewer %q", entry.GetIndex(), client.Name)
	}
	return nil
}

// checkReviewerAction limits a reviewer to submitting the resolutions of its own teams.
func checkReviewerAction(client *genesis.Client, action *pb.Action) error {
	isNamed := func(team *pb.ReviewerTeam) bool { return team.GetName() == action.GetResolution().GetTeam() }
	if client.IsReviewer() && !slices.ContainsFunc(client.Teams, isNamed) {
		return newError(connect.CodePermissionDenied, "reviewer %q may submit only the resolutions of its own teams", client.Name)
	}
	return nil
}

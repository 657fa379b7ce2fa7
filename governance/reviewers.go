package governance

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkTeamApproval keeps a team from overriding the operators' revocation of a client, or a rule of their policies.
// For the operators' own approvals, only the ingress checks those rules.
func (s State) checkTeamApproval(resolution *pb.Resolution) error {
	if resolution.GetTeam() == "" {
		return nil
	} else if err := s.checkKubernetesScope(resolution); err != nil || !resolution.GetApproved() {
		return err
	}
	_, err := s.Log.FindProposer(resolution.GetProposal())
	if err = cmp.Or(err, s.checkChangeRules(resolution.GetProposal().GetChange())); err != nil {
		return fmt.Errorf("team %q can only deny escalation %d: %w", resolution.GetTeam(), resolution.GetEscalationIndex(), err)
	}
	return nil
}

func (s State) checkKubernetesScope(resolution *pb.Resolution) error {
	if s.ComparesLiteralNames {
		return nil
	} else if err := genesis.CheckKubernetesScope(s.Log.FindTeam(resolution.GetTeam()), resolution.GetProposal().GetChange()); err != nil {
		return fmt.Errorf("escalation %d: %w", resolution.GetEscalationIndex(), err)
	}
	return nil
}

// CheckReview returns an error if the scope of its team, a restriction or the change's origin or content keeps the reviewer from giving resolution.
func (s State) CheckReview(resolution *pb.Resolution, escalation *pb.Entry, reviewerName string) error {
	return cmp.Or(s.Log.CheckReviewers(resolution, reviewerName), s.checkUnrestricted(resolution), s.checkTeamApproval(resolution),
		s.checkEligibility(resolution, escalation.GetDecision(), reviewerName))
}

// DescribeTeam returns one line with every field of team.
func DescribeTeam(team *pb.ReviewerTeam) string {
	var reviewers []string
	for _, reviewer := range team.GetReviewers() {
		text := fmt.Sprintf("%q with key %s", reviewer.GetName(), formatKey(reviewer.GetPublicKey()))
		if identities := reviewer.GetIdentities(); len(identities) > 0 {
			text += fmt.Sprintf(" and identities %q", identities)
		}
		reviewers = append(reviewers, text)
	}
	return fmt.Sprintf("%q: escalations of %q are resolved by %d of %s", team.GetName(), team.GetResources(), team.GetThreshold(), strings.Join(reviewers, ", "))
}

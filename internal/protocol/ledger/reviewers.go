package ledger

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// hashDeniedChange returns the key in l.resolutions that stands for the operators' denial of a change.
func hashDeniedChange(resolution *pb.Resolution) signing.Digest {
	changeID := signing.HashChange(resolution.GetProposal().GetChange())
	return signing.Hash("denied-change", changeID[:])
}

// recordOperatorDenial keeps the teams from approving the same change for governance.ResolutionWindowMs.
func (l *Ledger) recordOperatorDenial(signed *pb.SignedAction) {
	resolution := signed.GetAction().GetResolution()
	if resolution != nil && !resolution.GetApproved() && resolution.GetTeam() == "" && l.getRules().RequiresEligibleApprovals {
		l.resolutions.addDigest(hashDeniedChange(resolution), l.getAnswerTimeMs(signed))
	}
}

// checkTeamResolution returns nil for any other action.
func (l *Ledger) checkTeamResolution(signed *pb.SignedAction) error {
	resolution := signed.GetAction().GetResolution()
	if resolution.GetTeam() != "" && resolution.GetApproved() && l.resolutions.getCount(hashDeniedChange(resolution)) > 0 {
		return fmt.Errorf("team %q can only deny escalation %d: the operators have denied the same change", resolution.GetTeam(), resolution.GetEscalationIndex())
	}
	return l.GetGovernance().CheckEligibility(signed)
}

// assignReviewers records in the group of an approval which reviewers signed it, if any did.
func assignReviewers(group *pb.AuthorizationGroup, record *pb.Governance) {
	if group.Team = record.GetAction().GetResolution().GetTeam(); group.Team == "" {
		return
	}
	for _, signature := range record.GetSignatures() {
		group.Reviewers = append(group.Reviewers, signature.GetOperator())
	}
}

// withdrawReviewed withdraws a team's approval if next revokes the team, narrows its scope,
// requires more signatures than the approval has, or removes the key of a signer.
func (a *authorizations) withdrawReviewed(next *pb.Configuration, withdrawalIndex uint64) {
	previousTeams, nextTeams := indexTeams(a.configuration), indexTeams(next)
	narrowed := findRevoked(a.configuration.GetReviewerTeams(), next.GetReviewerTeams(), func(before, after *pb.ReviewerTeam) bool {
		return after == nil || isScopeNarrowed(before.GetResources(), after.GetResources())
	})
	a.withdrawGroups(pb.ClaimDenial_CLAIM_DENIAL_REVIEWER_REVOKED, withdrawalIndex, func(group *pb.AuthorizationGroup) bool {
		before, after := previousTeams[group.GetTeam()], nextTeams[group.GetTeam()]
		losesKey := func(name string) bool {
			return !bytes.Equal(findReviewerKey(before, name), findReviewerKey(after, name))
		}
		return narrowed[group.GetTeam()] || int(after.GetThreshold()) > len(group.GetReviewers()) || slices.ContainsFunc(group.GetReviewers(), losesKey)
	})
}

func indexTeams(configuration *pb.Configuration) map[string]*pb.ReviewerTeam {
	teams := map[string]*pb.ReviewerTeam{}
	for _, team := range configuration.GetReviewerTeams() {
		teams[team.GetName()] = team
	}
	return teams
}

func findReviewerKey(team *pb.ReviewerTeam, name string) []byte {
	for _, reviewer := range team.GetReviewers() {
		if reviewer.GetName() == name {
			return reviewer.GetPublicKey()
		}
	}
	return nil
}

package ledger

import (
	"bytes"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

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

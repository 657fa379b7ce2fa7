package governance

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MaxEntryLease is the default and maximum of entry_lease_seconds. A validator that is not read-only
// serves an entry only if it has executed every action that was finalized one lease earlier.
const MaxEntryLease = 5 * time.Minute

// RevokesAccess reports whether a client's key has a role in before that it lacks in after, or belongs to another client there,
// or whether a team of reviewers is replaced or revoked.
func RevokesAccess(before, after *genesis.Log) bool {
	isChanged := func(team *pb.ReviewerTeam) bool { return !proto.Equal(team, after.FindTeam(team.GetName())) }
	return slices.ContainsFunc(before.Configuration.GetReviewerTeams(), isChanged) || slices.ContainsFunc(before.Configuration.GetClients(), func(earlier *pb.Client) bool {
		later := after.FindClientByKey(earlier.GetPublicKey())
		return later == nil || later.Name != earlier.GetName() ||
			slices.ContainsFunc(earlier.GetRoles(), func(role pb.Role) bool { return !later.HasRole(role) })
	})
}

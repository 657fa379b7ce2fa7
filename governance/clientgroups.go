package governance

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// checkGroupMembers refuses a new element of clients that covers nobody, which is probably misspelled.
// An element that the group had before may have lost its clients to a revocation. group may be nil.
func checkGroupMembers(previous, log *genesis.Log, group *pb.ClientGroup) error {
	var earlierPatterns []string
	for _, earlier := range previous.Configuration.GetClientGroups() {
		if earlier.GetName() == group.GetName() {
			earlierPatterns = earlier.GetClients()
		}
	}
	for _, pattern := range group.GetClients() {
		isMember := func(client *pb.Client) bool { return genesis.MatchesClient(pattern, client.GetName()) }
		if !slices.Contains(earlierPatterns, pattern) &&
			!slices.ContainsFunc(log.Configuration.GetClients(), isMember) {
			return fmt.Errorf("client group %q has %q, which matches no registered client", group.GetName(), pattern)
		}
	}
	return nil
}

// DescribeClientGroup returns all fields of a group in one line.
func DescribeClientGroup(group *pb.ClientGroup) string {
	limit := "no rate limit"
	if group.GetMaxRate() > 0 {
		limit = fmt.Sprintf("at most %d proposals per second", group.GetMaxRate())
	}
	return fmt.Sprintf("%q with the clients %q, weight %d, priority %d and %s",
		group.GetName(), group.GetClients(), group.GetWeight(), group.GetPriority(), limit)
}

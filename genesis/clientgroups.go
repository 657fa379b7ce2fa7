package genesis

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// These bound the groups of clients.
const (
	MaxGroupWeight, MaxGroupPriority = 1000, 9
	// MaxGroupPatterns bounds the elements of clients in all groups together.
	MaxGroupPatterns = 1024
)

// identifyClientGroups returns the value of ConfigurationHeader.client_groups_digest.
func identifyClientGroups(groups []*pb.ClientGroup) []byte {
	if len(groups) == 0 {
		return nil
	}
	digest := signing.Hash("client-groups", signing.Marshal(&pb.Configuration{ClientGroups: groups}))
	return digest[:]
}

// MatchesClient reports whether pattern, an element of ClientGroup.clients, covers the client's name.
func MatchesClient(pattern, name string) bool {
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
}

// ListGroupMembers returns the names of the registered clients that belong to group.
func (l *Log) ListGroupMembers(group *pb.ClientGroup) (names []string) {
	for _, client := range l.Configuration.GetClients() {
		if slices.ContainsFunc(
			group.GetClients(),
			func(pattern string) bool { return MatchesClient(pattern, client.GetName()) },
		) {
			names = append(names, client.GetName())
		}
	}
	return names
}

// validateClientGroups compares the patterns, and not the clients, so that no later registration can make them
// ambiguous.
func validateClientGroups(groups []*pb.ClientGroup) error {
	patternCount := 0
	for index, group := range groups {
		if patternCount += len(group.GetClients()); patternCount > MaxGroupPatterns {
			return fmt.Errorf(
				"the client groups have over %d elements of clients; use prefixes such as \"team-a-*\"",
				MaxGroupPatterns,
			)
		}
		if err := validateClientGroup(group, groups[:index]); err != nil {
			return fmt.Errorf("client group %.*q: %w", MaxNameLength, group.GetName(), err)
		}
	}
	return nil
}

func validateClientGroup(group *pb.ClientGroup, earlierGroups []*pb.ClientGroup) error {
	if err := validateName("group", group.GetName()); err != nil {
		return err
	}
	hasSameName := func(earlier *pb.ClientGroup) bool { return earlier.GetName() == group.GetName() }
	switch {
	case group.GetWeight() < 1 || group.GetWeight() > MaxGroupWeight:
		return fmt.Errorf("weight is %d, expected 1 to %d", group.GetWeight(), MaxGroupWeight)
	case group.GetPriority() > MaxGroupPriority:
		return fmt.Errorf("priority is %d, expected 0 to %d", group.GetPriority(), MaxGroupPriority)
	case len(group.GetClients()) == 0:
		return errors.New("clients is empty, expected at least one name or prefix")
	case slices.ContainsFunc(earlierGroups, hasSameName):
		return errors.New("the name is repeated")
	}
	for _, pattern := range group.GetClients() {
		if err := validateName("client", pattern); err != nil {
			return err
		}
		if strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return fmt.Errorf(`clients has %q, expected a name or a prefix followed by "*"`, pattern)
		}
		for _, earlier := range earlierGroups {
			overlaps := func(other string) bool {
				return MatchesClient(pattern, other) || MatchesClient(other, pattern)
			}
			if index := slices.IndexFunc(earlier.GetClients(), overlaps); index >= 0 {
				return fmt.Errorf("%q overlaps %q of group %q, expected each client in at most one group",
					pattern, earlier.GetClients()[index], earlier.GetName())
			}
		}
	}
	return nil
}

package search

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ValidateQuery returns an error for a query that can match no entry of any log.
func ValidateQuery(query *pb.SearchQuery) error {
	_, isKnownOutcome := pb.Outcome_name[int32(query.GetOutcome())]
	switch idSize := len(query.GetProposalId()); {
	case idSize != 0 && idSize != sha256.Size:
		return fmt.Errorf("proposal_id has %d bytes, expected %d", idSize, sha256.Size)
	case !isKnownOutcome:
		return fmt.Errorf("outcome %d is unknown", query.GetOutcome())
	case query.GetEndTimeMs() != 0 && query.GetEndTimeMs() <= query.GetFirstTimeMs():
		return fmt.Errorf("the time range is empty: it starts at %d ms and ends before %d ms", query.GetFirstTimeMs(), query.GetEndTimeMs())
	case len(strings.TrimSuffix(query.GetResource(), "*")) > bundle.MaxResourceLength:
		return fmt.Errorf("resource has %d bytes, expected at most %d", len(query.GetResource()), bundle.MaxResourceLength)
	case len(query.GetClient()) > genesis.MaxNameLength:
		return fmt.Errorf("client has %d bytes, expected at most %d", len(query.GetClient()), genesis.MaxNameLength)
	case len(query.GetDomain()) > genesis.MaxNameLength:
		return fmt.Errorf("domain has %d bytes, expected at most %d", len(query.GetDomain()), genesis.MaxNameLength)
	case query.GetWaived() && query.GetOutcome() != pb.Outcome_OUTCOME_UNSPECIFIED && query.GetOutcome() != pb.Outcome_OUTCOME_COMMITTED:
		return fmt.Errorf("waived selects only commits, but outcome is %v", query.GetOutcome())
	}
	return nil
}

// CheckWildcards returns an error if query has a character that looks like a wildcard but matches only itself.
// Names can contain such characters, so the error applies only to a search without results.
func CheckWildcards(query *pb.SearchQuery) error {
	const wildcards = "*?%[^$"
	for _, field := range [][2]string{{"resource", query.GetResource()}, {"action", query.GetAction()}} {
		if strings.ContainsAny(strings.TrimSuffix(field[1], "*"), wildcards) {
			return fmt.Errorf(`%s %q was compared literally: the only wildcard is one "*" at the end`, field[0], field[1])
		}
	}
	for _, field := range [][2]string{{"client", query.GetClient()}, {"caller", query.GetCaller()}, {"domain", query.GetDomain()}} {
		if strings.ContainsAny(field[1], wildcards) {
			return fmt.Errorf("%s %q was compared literally: it takes no wildcard", field[0], field[1])
		}
	}
	return nil
}

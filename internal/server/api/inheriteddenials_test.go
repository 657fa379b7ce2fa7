package api

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newResolution(team, action, resource string, isApproved bool) *pb.Resolution {
	return &pb.Resolution{Team: team, Approved: isApproved, Proposal: &pb.Proposal{Change: &pb.Change{Action: action, Resource: resource}}}
}

func TestSearchFindsTheEarlierDenialsThatBindATeam(t *testing.T) {
	const nowMs = 2 * governance.ResolutionWindowMs
	for name, test := range map[string]struct {
		earlier *pb.Resolution
		ageMs   int64
		isBound bool
	}{
		"denial":           {newResolution("", "dns.update", "pay/a", false), governance.ResolutionWindowMs - 1, true},
		"other spelling":   {newResolution("", "dns.update", "pay/a/", false), 1, true},
		"wildcard":         {newResolution("", "dns.update", "pay/*", false), 1, true},
		"expired denial":   {newResolution("", "dns.update", "pay/a", false), governance.ResolutionWindowMs + 1, false},
		"approval":         {newResolution("", "dns.update", "pay/a", true), 1, false},
		"denial by a team": {newResolution("pay", "dns.update", "pay/a", false), 1, false},
		"other action":     {newResolution("", "dns.delete", "pay/a", false), 1, false},
		"other resource":   {newResolution("", "dns.update", "pay/b", false), 1, false},
	} {
		entry := &pb.Entry{LedgerTimeMs: nowMs - test.ageMs, Governance: &pb.Governance{Action: &pb.Action{Body: &pb.Action_Resolution{Resolution: test.earlier}}}}
		err := searchDenials(newResolution("pay", "dns.update", "pay/a", true), nowMs, func(query *pb.SearchQuery, isSelected func(*pb.Entry) bool) (found *pb.Entry, _ error) {
			if search.Matches(query, entry) && isSelected(entry) {
				found = entry
			}
			return found, nil
		})
		if (err != nil) != test.isBound || errors.Is(err, ledger.ErrTeamCanOnlyDeny) != test.isBound {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isBound)
		}
	}
}

func TestFailedSearchForEarlierDenialsPermitsNoApproval(t *testing.T) {
	err := searchDenials(newResolution("pay", "dns.update", "pay/a", true), 1, func(*pb.SearchQuery, func(*pb.Entry) bool) (*pb.Entry, error) {
		return nil, errors.New("the archive is unreadable")
	})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the error is %v, expected unavailable", err)
	}
}

package search

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newEntry(resource string, outcome pb.Outcome, waivedLineage string) *pb.Entry {
	proposal := &pb.Proposal{Change: &pb.Change{Resource: resource}}
	return &pb.Entry{Decision: &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: proposal}, Outcome: outcome, WaivedLineage: waivedLineage}}
}

func TestMatches(t *testing.T) {
	commit := newEntry("bucket/a/b", pb.Outcome_OUTCOME_COMMITTED, "")
	for _, test := range []struct {
		query    *pb.SearchQuery
		entry    *pb.Entry
		expected bool
	}{
		{&pb.SearchQuery{Resource: "bucket/a/b"}, commit, true},
		{&pb.SearchQuery{Resource: "bucket/*"}, commit, true},
		{&pb.SearchQuery{Resource: "bucket/a/b*"}, commit, true},
		{&pb.SearchQuery{Resource: "*"}, commit, true},
		{&pb.SearchQuery{Resource: "*"}, &pb.Entry{Governance: &pb.Governance{}}, false},
		{&pb.SearchQuery{Resource: "bucket/"}, commit, false},
		{&pb.SearchQuery{Resource: "bucket/b*"}, commit, false},
		{&pb.SearchQuery{Resource: "bucket/*", Outcome: pb.Outcome_OUTCOME_REFUSED}, commit, false},
		{&pb.SearchQuery{Waived: true}, commit, false},
		{&pb.SearchQuery{Waived: true}, newEntry("a", pb.Outcome_OUTCOME_COMMITTED, "lineage-1"), true},
		{&pb.SearchQuery{Waived: true}, newEntry("a", pb.Outcome_OUTCOME_ESCALATED, "lineage-1"), false},
	} {
		if actual := Matches(test.query, test.entry); actual != test.expected {
			t.Errorf("Matches({%v}, {%v}) is %t", test.query, test.entry, actual)
		}
	}
}

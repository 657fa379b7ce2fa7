package format

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestIndexKeysAreThoseOfTheQueriesThatMatch(t *testing.T) {
	proposal := &pb.Proposal{Client: "ci", IdempotencyKey: "job-1", Change: &pb.Change{Resource: "bucket/logs", Content: `{"principal":"User:B\u006fb ","x":{"principal":"eve"}}`}}
	id := signing.HashProposal(proposal)
	makeGovernance := func(action *pb.Action) *pb.Entry {
		return &pb.Entry{Governance: &pb.Governance{Action: action}}
	}
	entries := []*pb.Entry{
		{Decision: &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: proposal}, Outcome: pb.Outcome_OUTCOME_COMMITTED, WaivedLineage: "a"}},
		makeGovernance(&pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{EscalationIndex: 7, Proposal: proposal}}}),
		makeGovernance(&pb.Action{Body: &pb.Action_Label{Label: &pb.AuditLabel{EntryIndex: 7}}}),
		{Claim: &pb.ClaimRecord{Claim: &pb.Claim{Client: "ci", EntryIndexes: []uint64{6, 7}}}},
	}
	for query, expected := range map[*pb.SearchQuery][]int{
		{ProposalId: id[:]}: {0}, {IdempotencyKey: "job-1"}: {0}, {IdempotencyKey: "job"}: {}, {Waived: true}: {0},
		{Resource: "bucket/logs"}: {0, 1}, {Principal: "user/bob"}: {0, 1}, {Principal: "USER:bob"}: {0, 1}, {Principal: "eve"}: {}, {Client: "ci"}: {0, 1, 3},
		{ResolutionOf: new(uint64(7))}: {1}, {LabelOf: new(uint64(7))}: {2}, {LabelOf: new(uint64(0))}: {}, {ClaimOf: new(uint64(7))}: {3},
	} {
		for position, entry := range entries {
			entryKeys := require.Value(ListIndexKeys(signing.Marshal(entry)))
			isIndexed := !slices.ContainsFunc(append(search.ListQueryKeys(query), search.ListUnfilteredKeys(query)...), func(key []byte) bool {
				return !slices.ContainsFunc(entryKeys, func(other []byte) bool { return bytes.Equal(key, other) })
			})
			if isMatch := search.Matches(query, entry); isMatch != slices.Contains(expected, position) || isIndexed != isMatch {
				t.Errorf("{%v} matches entry %d: %t, by the keys of the index: %t; expected the entries %v", query, position, isMatch, isIndexed, expected)
			}
		}
	}
}

func TestIndexKeysHaveTheDomainAndTheAction(t *testing.T) {
	proposal := &pb.Proposal{Change: &pb.Change{Action: "access.grant"}}
	for domain, entry := range map[string]*pb.Entry{
		"access": {Decision: &pb.Decision{SignedProposal: &pb.SignedProposal{Proposal: proposal}, Domain: "access"}},
		"":       {Governance: &pb.Governance{Action: &pb.Action{Body: &pb.Action_Resolution{Resolution: &pb.Resolution{Proposal: proposal}}}}},
	} {
		keys := require.Value(ListIndexKeys(signing.Marshal(entry)))
		for _, expected := range search.ListDomainAndActionKeys(domain, "access.grant") {
			if !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, expected) }) {
				t.Errorf("the keys are %q, expected also %q", keys, expected)
			}
		}
	}
}

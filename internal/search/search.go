// Package search defines which entries a query selects. Validators use it to find them, and clients to check them.
package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// ListQueryKeys returns the keys of the query's fields other than the time range. Archived filters hold such keys.
func ListQueryKeys(query *pb.SearchQuery) [][]byte {
	const maxKeyCount, fixedValueBytes = 5, 1 + 8
	keys := make([][]byte, 0, maxKeyCount)
	joined := make([]byte, 0, maxKeyCount+fixedValueBytes+len(query.GetProposalId())+len(query.GetResource())+len(query.GetClient()))
	addKey := func(tag byte, value []byte) {
		if start := len(joined); len(value) > 0 {
			joined = append(append(joined, tag), value...)
			keys = append(keys, joined[start:])
		}
	}
	addKey('p', query.GetProposalId())
	addKey('r', []byte(query.GetResource()))
	addKey('c', []byte(query.GetClient()))
	if query.GetOutcome() != pb.Outcome_OUTCOME_UNSPECIFIED {
		addKey('o', []byte{byte(query.GetOutcome())})
	}
	if query != nil && query.ResolutionOf != nil {
		addKey('e', binary.BigEndian.AppendUint64(nil, query.GetResolutionOf()))
	}
	return keys
}

// ListEntryKeys returns every key by which entry is found. A resolution has the resource and client of its proposal.
func ListEntryKeys(entry *pb.Entry) [][]byte {
	resolution := entry.GetGovernance().GetAction().GetResolution()
	proposal := cmp.Or(entry.GetDecision().GetSignedProposal().GetProposal(), resolution.GetProposal())
	id, _ := signing.IdentifyEntry(entry)
	query := &pb.SearchQuery{
		ProposalId: id[:], Resource: proposal.GetChange().GetResource(), Client: proposal.GetClient(), Outcome: verify.GetOutcome(entry),
	}
	if resolution != nil {
		query.ResolutionOf = &resolution.EscalationIndex
	}
	return ListQueryKeys(query)
}

// Matches reports whether query selects entry.
func Matches(query *pb.SearchQuery, entry *pb.Entry) bool {
	if timeMs := entry.GetLedgerTimeMs(); timeMs < query.GetFirstTimeMs() || query.GetEndTimeMs() != 0 && timeMs >= query.GetEndTimeMs() {
		return false
	}
	entryKeys := ListEntryKeys(entry)
	for _, key := range ListQueryKeys(query) {
		if !slices.ContainsFunc(entryKeys, func(other []byte) bool { return bytes.Equal(key, other) }) {
			return false
		}
	}
	return true
}

// Package search defines which entries a query selects. Validators use it to find them, and clients to check them.
package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// ListQueryKeys returns the keys of the query's fields other than the time range, the domain, the action and a resource prefix.
// Archived filters hold such keys.
func ListQueryKeys(query *pb.SearchQuery) [][]byte { return listKeys(query, false) }

// ListFieldKeys returns the keys of an entry that has the given fields. Its resource is a name, even if it ends in "*".
func ListFieldKeys(fields *pb.SearchQuery) [][]byte { return listKeys(fields, true) }

func listKeys(query *pb.SearchQuery, isEntry bool) [][]byte {
	const maxKeyCount, fixedValueBytes = 6, 1 + 8 + 1
	keys := make([][]byte, 0, maxKeyCount)
	joined := make([]byte, 0, maxKeyCount+fixedValueBytes+len(query.GetProposalId())+len(query.GetResource())+len(query.GetClient()))
	addKey := func(tag byte, value []byte) {
		if start := len(joined); len(value) > 0 {
			joined = append(append(joined, tag), value...)
			keys = append(keys, joined[start:])
		}
	}
	addKey('p', query.GetProposalId())
	if !strings.HasSuffix(query.GetResource(), "*") || isEntry {
		addKey('r', []byte(query.GetResource()))
	}
	addKey('c', []byte(query.GetClient()))
	if query.GetOutcome() != pb.Outcome_OUTCOME_UNSPECIFIED {
		addKey('o', []byte{byte(query.GetOutcome())})
	}
	if query != nil && query.ResolutionOf != nil {
		addKey('e', binary.BigEndian.AppendUint64(nil, query.GetResolutionOf()))
	}
	if query != nil && query.LabelOf != nil {
		addKey('o', []byte{byte(pb.Outcome_OUTCOME_LABELLED)})
	}
	if query.GetWaived() && (!isEntry || query.GetOutcome() == pb.Outcome_OUTCOME_COMMITTED) {
		addKey('w', []byte{1})
	}
	if query != nil && query.ClaimOf != nil {
		addKey('a', binary.BigEndian.AppendUint64(nil, query.GetClaimOf()))
	}
	return keys
}

// ListEntryKeys returns every key by which entry is found. A resolution has the resource and client of its proposal.
func ListEntryKeys(entry *pb.Entry) [][]byte {
	if entry.GetClaim() != nil {
		return listClaimKeys(entry)
	}
	resolution := entry.GetGovernance().GetAction().GetResolution()
	proposal := getProposal(entry)
	id, _ := signing.IdentifyEntry(entry)
	query := &pb.SearchQuery{
		ProposalId: id[:], Resource: proposal.GetChange().GetResource(), Client: proposal.GetClient(), Outcome: verify.GetOutcome(entry),
		Waived: entry.GetDecision().GetWaivedLineage() != "",
	}
	if resolution != nil {
		query.ResolutionOf = &resolution.EscalationIndex
	}
	return ListFieldKeys(query)
}

func getProposal(entry *pb.Entry) *pb.Proposal {
	return cmp.Or(entry.GetDecision().GetSignedProposal().GetProposal(), GetActionProposal(entry))
}

// GetActionProposal returns the client, the caller and the change of a resolution or an emergency entry, or nil.
// Such an entry has no domain.
func GetActionProposal(entry *pb.Entry) *pb.Proposal {
	action := entry.GetGovernance().GetAction()
	return cmp.Or(action.GetResolution().GetProposal(), genesis.GetEmergencyProposal(action.GetEmergency()))
}

func matchesDomain(query *pb.SearchQuery, entry *pb.Entry) bool {
	decision := entry.GetDecision()
	return query.GetDomain() == "" || query.GetDomain() == decision.GetDomain() || GetActionProposal(entry) != nil ||
		query.GetIncludesUnmatched() && decision != nil && decision.GetDomain() == ""
}

// Matches reports whether query selects entry.
func Matches(query *pb.SearchQuery, entry *pb.Entry) bool {
	if timeMs := entry.GetLedgerTimeMs(); timeMs < query.GetFirstTimeMs() || query.GetEndTimeMs() != 0 && timeMs >= query.GetEndTimeMs() {
		return false
	}
	if pattern, change := query.GetResource(), getProposal(entry).GetChange(); pattern != "" && (change == nil || !genesis.MatchResource(pattern, change.GetResource())) {
		return false
	}
	if pattern, change := query.GetAction(), getProposal(entry).GetChange(); pattern != "" && (change == nil || !genesis.MatchResource(pattern, change.GetAction())) {
		return false
	}
	if !matchesDomain(query, entry) {
		return false
	}
	entryKeys := append(ListEntryKeys(entry), ListUnfilteredEntryKeys(entry)...)
	for _, key := range append(ListQueryKeys(query), ListUnfilteredKeys(query)...) {
		if !slices.ContainsFunc(entryKeys, func(other []byte) bool { return bytes.Equal(key, other) }) {
			return false
		}
	}
	return true
}

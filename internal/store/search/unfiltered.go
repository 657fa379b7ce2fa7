package search

import (
	"encoding/binary"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ListUnfilteredKeys returns the keys of query that only the search index has. The filters lack them, because their bytes are sealed.
func ListUnfilteredKeys(query *pb.SearchQuery) (keys [][]byte) {
	if key := query.GetIdempotencyKey(); key != "" {
		keys = append(keys, []byte("k"+key))
	}
	if principal := query.GetPrincipal(); principal != "" {
		keys = append(keys, []byte("g"+justification.NormalizeName(principal)))
	}
	if caller := query.GetCaller(); caller != "" {
		keys = append(keys, []byte("u"+caller))
	}
	if query != nil && query.LabelOf != nil {
		keys = append(keys, binary.BigEndian.AppendUint64([]byte{'l'}, query.GetLabelOf()))
	}
	return keys
}

// ListUnfilteredEntryKeys is ListEntryKeys for the keys of ListUnfilteredKeys.
func ListUnfilteredEntryKeys(entry *pb.Entry) [][]byte {
	fields := &pb.SearchQuery{
		IdempotencyKey: entry.GetDecision().GetSignedProposal().GetProposal().GetIdempotencyKey(),
		Caller:         getProposal(entry).GetCaller(),
		Principal:      FindPrincipal(getProposal(entry).GetChange().GetContent()),
	}
	if label := entry.GetGovernance().GetAction().GetLabel(); label != nil {
		fields.LabelOf = &label.EntryIndex
	}
	return ListUnfilteredKeys(fields)
}

// FindPrincipal returns the member "principal" of a change's content, or "" unless that is a string.
func FindPrincipal(content string) string { return gjson.Get(content, "principal").Str }

// ListDomainAndActionKeys returns the further keys that the search index has for a decision or a resolution.
// A resolution has the key of the empty domain, so a lookup of any domain must include that key.
func ListDomainAndActionKeys(domain, action string) [][]byte {
	return [][]byte{[]byte("d" + domain), []byte("n" + action)}
}

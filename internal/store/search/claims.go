package search

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// listClaimKeys is ListEntryKeys for the entry of a claim. claim_of does not find a denial.
func listClaimKeys(entry *pb.Entry) [][]byte {
	record := entry.GetClaim()
	id, _ := signing.IdentifyClaimRecord(record)
	keys := ListQueryKeys(&pb.SearchQuery{ProposalId: id[:], Client: record.GetClaim().GetClient(), Outcome: verify.GetOutcome(entry)})
	if record.GetDenial() == pb.ClaimDenial_CLAIM_DENIAL_UNSPECIFIED {
		for _, index := range record.GetClaim().GetEntryIndexes() {
			keys = append(keys, ListQueryKeys(&pb.SearchQuery{ClaimOf: &index})...)
		}
	}
	return keys
}

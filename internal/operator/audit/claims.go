package audit

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// Claim describes an entry that answers a claim or records its result.
type Claim struct {
	ClaimID      string   `json:"claim_id"`
	EntryIndexes []uint64 `json:"entry_indexes"`
	Denial       string   `json:"denial,omitempty"`
	Note         string   `json:"note,omitempty"`
}

func describeClaim(record *pb.ClaimRecord) *Claim {
	claim := record.GetClaim()
	return &Claim{ClaimID: claim.GetClaimId(), EntryIndexes: claim.GetEntryIndexes(), Denial: FormatEnum(record.GetDenial()), Note: claim.GetNote()}
}

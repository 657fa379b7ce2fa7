package genesis

import (
	"cmp"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Limits of a claim. Lengths are in bytes.
const (
	MaxClaimIndexes    = 10_000
	MaxClaimIDLength   = 256
	MaxClaimNoteLength = 1024
	ClaimNonceLength   = 16
)

// ValidateClaim checks everything about a claim that depends on no log.
func ValidateClaim(claim *pb.Claim) error {
	if kind := claim.GetKind(); kind == pb.ClaimKind_CLAIM_KIND_UNSPECIFIED || pb.ClaimKind_name[int32(kind)] == "" {
		return fmt.Errorf("claim has kind %v, expected CLAIM_KIND_ACQUIRE or another defined value of ClaimKind", kind)
	}
	if err := cmp.Or(validateName("client", claim.GetClient()), validateText("claim ID", claim.GetClaimId(), MaxClaimIDLength)); err != nil {
		return err
	}
	if length := len(claim.GetNonce()); length != ClaimNonceLength {
		return fmt.Errorf("nonce has %d bytes, expected %d", length, ClaimNonceLength)
	}
	indexes := claim.GetEntryIndexes()
	switch isExempt := claim.GetKind() == pb.ClaimKind_CLAIM_KIND_EXEMPT; {
	case claim.GetIsExclusive():
		if isExempt || len(indexes) > 1 {
			return fmt.Errorf("exclusive claim has kind %v and %d entry indexes, expected at most 1, and not CLAIM_KIND_EXEMPT", claim.GetKind(), len(indexes))
		}
	case claim.GetKind() >= pb.ClaimKind_CLAIM_KIND_QUERY || claim.PreviousIndex != nil || claim.CheckedEndIndex != nil:
		return fmt.Errorf("claim of kind %v lacks is_exclusive, which previous_index, checked_end_index and the kinds from CLAIM_KIND_QUERY on need", claim.GetKind())
	case (len(indexes) == 0) != isExempt || len(indexes) > MaxClaimIndexes:
		return fmt.Errorf("claim has %d entry indexes, expected 1 to %d, or 0 with CLAIM_KIND_EXEMPT", len(indexes), MaxClaimIndexes)
	}
	for offset, index := range indexes[min(1, len(indexes)):] {
		if index <= indexes[offset] {
			return fmt.Errorf("entry index %d follows %d, expected a strictly ascending order", index, indexes[offset])
		}
	}
	if claim.GetNote() == "" {
		return nil
	}
	return validateText("note", claim.GetNote(), MaxClaimNoteLength)
}

// IsFinalResult reports whether result closes its claim, so that nobody passes the gate with it again.
func IsFinalResult(result *pb.Claim) bool {
	kind := result.GetKind()
	return kind == pb.ClaimKind_CLAIM_KIND_APPLIED || kind == pb.ClaimKind_CLAIM_KIND_ABORTED || kind == pb.ClaimKind_CLAIM_KIND_ENDED
}

// FindClaimant returns the claim's client, or an error if that client can claim nothing.
func (l *Log) FindClaimant(claim *pb.Claim) (*Client, error) {
	client := l.FindClient(claim.GetClient())
	if !client.HasRole(pb.Role_ROLE_PROPOSER) && !client.HasRole(pb.Role_ROLE_EXECUTOR) {
		return nil, fmt.Errorf("client %q is not a registered proposer or executor", claim.GetClient())
	}
	return client, nil
}

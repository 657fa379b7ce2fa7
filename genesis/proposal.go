package genesis

import (
	"fmt"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxIdempotencyKeyLength is the limit in bytes on a proposal's idempotency key.
const MaxIdempotencyKeyLength = 256

// ValidateProposal checks everything about a proposal that depends on no log, and returns its parsed change.
func ValidateProposal(proposal *pb.Proposal) (*justification.Change, error) {
	if proposal.GetVersion() != signing.FormatVersion {
		return nil, fmt.Errorf("proposal has version %d, expected %d", proposal.GetVersion(), signing.FormatVersion)
	}
	if err := validateName("client", proposal.GetClient()); err != nil {
		return nil, err
	}
	if key := proposal.GetIdempotencyKey(); key == "" || len(key) > MaxIdempotencyKeyLength || !utf8.ValidString(key) {
		return nil, fmt.Errorf("idempotency key has %d bytes, expected 1 to %d bytes of UTF-8", len(key), MaxIdempotencyKeyLength)
	}
	if _, err := signing.DecodeDigest(proposal.GetManifestDigest()); err != nil {
		return nil, fmt.Errorf("manifest_digest: %w", err)
	}
	return justification.ParseChange(proposal.GetChange())
}

package genesis

import (
	"fmt"
	"unicode/utf8"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaxIdempotencyKeyLength is the limit in bytes on a proposal's idempotency key.
const MaxIdempotencyKeyLength = 256

// MaxCallerLength is the limit in bytes on a proposal's caller.
const MaxCallerLength = 512

// ValidateProposal checks everything about a proposal that depends on no log, and returns its parsed change.
func ValidateProposal(proposal *pb.Proposal) (*justification.Change, error) {
	if proposal.GetVersion() != signing.FormatVersion {
		return nil, fmt.Errorf("proposal has version %d, expected %d", proposal.GetVersion(), signing.FormatVersion)
	}
	if err := validateName("client", proposal.GetClient()); err != nil {
		return nil, err
	}
	if err := validateName("action", proposal.GetChange().GetAction()); err != nil {
		return nil, err
	}
	if err := validateText("resource", proposal.GetChange().GetResource(), bundle.MaxResourceLength); err != nil {
		return nil, err
	}
	if err := validateText("idempotency key", proposal.GetIdempotencyKey(), MaxIdempotencyKeyLength); err != nil {
		return nil, err
	}
	if caller := proposal.GetCaller(); caller != "" {
		if err := validateText("caller", caller, MaxCallerLength); err != nil {
			return nil, err
		}
	}
	if executionID := proposal.GetExecutionId(); executionID != "" {
		if err := validateText("execution_id", executionID, MaxClaimIDLength); err != nil {
			return nil, err
		}
	}
	if timeMs := proposal.GetProposedAtMs(); timeMs < 0 {
		return nil, fmt.Errorf("proposed_at_ms is %d, expected a time after 1970, or 0 for none", timeMs)
	}
	if _, err := signing.DecodeDigest(proposal.GetManifestDigest()); err != nil {
		return nil, fmt.Errorf("manifest_digest: %w", err)
	}
	return justification.ParseChange(proposal.GetChange())
}

func validateText(field, text string, maxLength int) error {
	if text == "" || len(text) > maxLength {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(text), maxLength)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s %q is not valid UTF-8", field, text)
	}
	return nil
}

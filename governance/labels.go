package governance

import (
	"bytes"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// DraftLabel returns the unsigned action that labels a decision, which must come with its receipt.
func (s State) DraftLabel(reason string, decision *verify.Decision, isHarmful bool) (*pb.SignedAction, error) {
	label := &pb.AuditLabel{EntryIndex: decision.Index, ProposalId: decision.ProposalID[:], Harmful: isHarmful}
	if _, err := verifyLabelled(verify.New(s.Log).VerifyCertificate, label, decision.Certificate); err != nil {
		return nil, err
	}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Label{Label: label}}, decision.Certificate)
}

func (s State) checkLabel(label *pb.AuditLabel, receipt *pb.Certificate, ledgerTimeMs int64) error {
	decision, err := verifyLabelled(verify.New(s.Log).VerifyInclusion, label, receipt)
	if err != nil {
		return err
	}
	return checkAge(decision, ledgerTimeMs)
}

// verifyLabelled checks that receipt proves the decision that label concerns.
func verifyLabelled(verifyReceipt receiptVerifier, label *pb.AuditLabel, receipt *pb.Certificate) (*verify.Decision, error) {
	decision, err := verifyReceipt(receipt)
	switch {
	case err != nil:
		return nil, fmt.Errorf("receipt of the labelled entry: %w", err)
	case decision.GetAction() != nil || decision.Outcome == pb.Outcome_OUTCOME_CANARY:
		return nil, fmt.Errorf("entry %d has outcome %v, expected a commit, a refusal or an escalation, or an observation", decision.Index, decision.Outcome)
	case decision.Index != label.GetEntryIndex() || !bytes.Equal(decision.ProposalID[:], label.GetProposalId()):
		return nil, fmt.Errorf("receipt is for entry %d with proposal %s, expected entry %d with proposal %.32x",
			decision.Index, decision.ProposalID, label.GetEntryIndex(), label.GetProposalId())
	}
	return decision, nil
}

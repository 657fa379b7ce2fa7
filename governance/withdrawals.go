package governance

import (
	"bytes"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// DraftWithdrawal returns the unsigned action that withdraws a commit or an approval, which must come with its receipt.
func (s State) DraftWithdrawal(reason string, authorization *verify.Decision) (*pb.SignedAction, error) {
	withdrawal := &pb.Withdrawal{EntryIndex: authorization.Index, EntryId: authorization.ProposalID[:]}
	if _, err := verifyWithdrawn(verify.New(s.Log).VerifyCertificate, withdrawal, authorization.Certificate); err != nil {
		return nil, err
	}
	return s.wrapAction(&pb.Action{Reason: reason, Body: &pb.Action_Withdrawal{Withdrawal: withdrawal}}, authorization.Certificate)
}

// checkWithdrawal accepts an entry that is dated after ledger time, because a correction must not prevent its withdrawal.
func (s State) checkWithdrawal(withdrawal *pb.Withdrawal, receipt *pb.Certificate, ledgerTimeMs int64) error {
	authorization, err := verifyWithdrawn(verify.New(s.Log).VerifyInclusion, withdrawal, receipt)
	if err == nil && ledgerTimeMs-authorization.Entry.GetLedgerTimeMs() >= ResolutionWindowMs {
		return fmt.Errorf("entry %d is of %s, more than 90 days before ledger time", authorization.Index, formatTime(authorization.Entry.GetLedgerTimeMs()))
	}
	return err
}

// verifyWithdrawn checks that receipt proves the authorization that withdrawal concerns.
func verifyWithdrawn(verifyReceipt receiptVerifier, withdrawal *pb.Withdrawal, receipt *pb.Certificate) (*verify.Decision, error) {
	decision, err := verifyReceipt(receipt)
	switch {
	case err != nil:
		return nil, fmt.Errorf("receipt of the withdrawn entry: %w", err)
	case decision.Outcome != pb.Outcome_OUTCOME_COMMITTED && decision.Outcome != pb.Outcome_OUTCOME_RESOLVED_APPROVED:
		return nil, fmt.Errorf("entry %d has outcome %v, expected a commit or an approval", decision.Index, decision.Outcome)
	case decision.Index != withdrawal.GetEntryIndex() || !bytes.Equal(decision.ProposalID[:], withdrawal.GetEntryId()):
		return nil, fmt.Errorf("receipt is for entry %d with ID %s, expected entry %d with ID %.32x",
			decision.Index, decision.ProposalID, withdrawal.GetEntryIndex(), withdrawal.GetEntryId())
	}
	return decision, nil
}

package governance

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// AbridgeReceipt returns the action with only those parts of its receipt that prove the entry's inclusion in the log.
// Validators need no others, and the proofs of epochs and configurations grow with the log. The result shares memory with signed.
func AbridgeReceipt(signed *pb.SignedAction) *pb.SignedAction {
	abridged := &pb.SignedAction{Action: signed.GetAction(), Signatures: signed.GetSignatures()}
	if receipt := signed.GetReceipt(); receipt != nil {
		abridged.Receipt = &pb.Certificate{Entry: receipt.GetEntry(), InclusionProof: receipt.GetInclusionProof(), Checkpoint: receipt.GetCheckpoint()}
	}
	return abridged
}

// SelectSignatures returns the valid signatures of the current operators if they suffice, and otherwise all, so that Apply names the cause.
// Apply reads only the first by name, and an operator may have been removed since signing.
func (s State) SelectSignatures(signed *pb.SignedAction) []*pb.OperatorSignature {
	var valid []*pb.OperatorSignature
	signatures := signed.GetSignatures()
	for _, signature := range signatures[:min(len(signatures), 2*genesis.MaxOperators)] {
		isRepeated := findNamed(valid, signature.GetOperator(), (*pb.OperatorSignature).GetOperator) >= 0
		if !isRepeated && s.Log.VerifyOperatorSignature(signed.GetAction(), signature) == nil {
			valid = append(valid, signature)
		}
	}
	if len(valid) < s.Log.CountRequiredSignatures(signed.GetAction()) {
		return signatures
	}
	return valid
}

// CheckNewState returns an error if no new action may lead from s to next. Apply does not make
// this check, because it also executes the stored actions of earlier releases.
func (s State) CheckNewState(next State) error {
	if next.Log.NeedsUpgrade() && !proto.Equal(s.Log.Parameters, next.Log.Parameters) {
		if err := genesis.ValidateParameterCombination(next.Log.Parameters); err != nil {
			return fmt.Errorf("set_parameters: %w", err)
		}
	}
	return nil
}

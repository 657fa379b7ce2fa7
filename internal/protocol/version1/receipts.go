package version1

import (
	"fmt"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CheckReceipt returns an error for a receipt, which may be nil, that package verify accepts only since protocol version 3.
// A label or a resolution with such a receipt made no entry in a block of version 1 or 2, and must make none on replay.
func CheckReceipt(receipt *pb.Certificate) error {
	decision, profile := receipt.GetEntry().GetDecision(), receipt.GetProfile()
	waived := decision.GetWaivedLineage()
	switch {
	case waived != "" && !slices.ContainsFunc(profile.GetLineages(), func(lineage *pb.LineageProfile) bool { return lineage.GetLineage() == waived }):
		return fmt.Errorf("receipt has waived_lineage %.64q, which is no lineage of its profile", waived)
	case profile != nil && decision.GetEscalationReason() == pb.EscalationReason_ESCALATION_REASON_UNCALIBRATED:
		return fmt.Errorf("receipt has a profile and escalation_reason %v", decision.GetEscalationReason())
	default:
		return nil
	}
}

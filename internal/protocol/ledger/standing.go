package ledger

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var standingFingerprint = bundle.ComputeFingerprint([]byte(justification.StandingDependency))

// mayHaveStandingApproval is false only if the available attempt has no item that an attestor derived from a standing approval.
// It does not decode the summary: a false match needs 8 equal bytes, and only subjects the proposal to the limits on variants.
func (p *proposal) mayHaveStandingApproval() bool {
	return p.available == nil || p.available.hasStandingApproval
}

func mayHaveStandingApproval(attempt *pb.Attempt) bool {
	return bytes.Contains(attempt.GetEvidenceSummary(), standingFingerprint[:])
}

package ledger

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
)

var standingFingerprint = bundle.ComputeFingerprint([]byte(justification.StandingDependency))

// hasStandingApproval reports whether an attestor derived an item of the available attempt from a standing approval.
// It does not decode the summary: a false match needs 8 equal bytes, and only subjects the proposal to maxVariantDraws.
func (p *proposal) hasStandingApproval() bool {
	return p.available != nil && bytes.Contains(p.available.Header.GetEvidenceSummary(), standingFingerprint[:])
}

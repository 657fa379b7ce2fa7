package rationale

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Progress is what the speculative ledger shows of a bundle of this validator.
type Progress struct {
	IsDurable bool
	// StoredBy and CheckedBy are empty if IsDurable is set.
	StoredBy, CheckedBy validatorset.Set
	// Responsive does not depend on the bundle.
	Responsive validatorset.Set
}

// GetOwnProgress implements DisperserConfig.GetProgress.
func (h *Holder) GetOwnProgress(encoding *pb.Encoding) Progress {
	state, own := h.config.Speculative, &pb.RationaleBundle{Author: h.authors[h.config.Self].name, Encoding: encoding}
	progress := Progress{IsDurable: hasSameRoot(state.GetLastRationaleBundle(own.GetAuthor()), own), Responsive: state.GetResponsive()}
	for validator := range h.config.Log.Committee.GetSize() {
		if state.HasRationaleAcknowledgement(validator, own, false) {
			progress.StoredBy.Add(validator)
		}
		if state.HasRationaleAcknowledgement(validator, own, true) {
			progress.CheckedBy.Add(validator)
		}
	}
	return progress
}

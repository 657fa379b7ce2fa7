package rationale

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Progress is what the speculative ledger shows of a bundle of this validator.
type Progress struct {
	// Height is that of the ledger.
	Height, FinalizedHeight uint64
	IsDurable               bool
	// StoredBy and CheckedBy are empty if IsDurable is set.
	StoredBy, CheckedBy validatorset.Set
	// Responsive and UnsealedCount, which counts the author's durable bundles, do not depend on the bundle.
	Responsive    validatorset.Set
	UnsealedCount int
}

// GetOwnProgress implements DisperserConfig.GetProgress.
func (h *Holder) GetOwnProgress(encoding *pb.Encoding) Progress {
	state, own := h.config.Speculative, &pb.RationaleBundle{Author: h.authors[h.config.Self].name, Encoding: encoding}
	progress := Progress{IsDurable: hasSameRoot(state.GetLastRationaleBundle(own.GetAuthor()), own), Responsive: state.GetResponsive()}
	progress.Height, progress.UnsealedCount = state.GetCheckpoint().GetHeight(), state.CountUnsealedRationaleBundles(own.GetAuthor())
	progress.FinalizedHeight = h.config.Finalized.GetHeight()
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

// HasOwnCapacity reports whether the ledger would count a further bundle of this validator.
func (h *Holder) HasOwnCapacity() bool {
	_, hasCapacity := h.config.Speculative.GetNextRationaleNumber(h.authors[h.config.Self].name)
	return hasCapacity
}

// HasOwnBudget reports whether the holders would accept further texts of this validator, if their budgets equal that of its own Holder.
func (h *Holder) HasOwnBudget() bool {
	return h.authors[h.config.Self].budget.addEarnings(h.getBudgetClock()).usedBytes < maxAdmissionBytes
}

// ExhaustOwnBudget adopts the state of the holders that have refused a bundle, which differs after a restart of this validator.
func (h *Holder) ExhaustOwnBudget() {
	own := &h.authors[h.config.Self].budget
	*own = own.addEarnings(h.getBudgetClock())
	own.usedBytes = maxBurstBytes - ledger.MaxRationaleBundleBytes // The own Holder must still accept the refused bundle.
}

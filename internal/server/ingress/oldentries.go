package ingress

import (
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// SetOldEntries publishes the result of Ledger.GetOldEntries. Until the first call, every entry counts as old.
func (in *Ingress) SetOldEntries(old ledger.OldEntries) { in.oldEntries.Store(&old) }

// getUndatedEndIndex returns the index below which the decision of attempt can have any date, or 0. It is safe for concurrent use.
// Versions before 4 could decide a proposal long before its retry bound, so only these cases need no search of their entries:
//
//	Case                                              Reason
//	Retention has deleted them, or there were none
//	An attestation has a field of version 4           Its signature was invalid in every earlier release
//	An attestation is recent, and all have version 3  Release 0.3 refused a postdated attestation, if the proposal lifetime is at most half of the window
func (in *Ingress) getUndatedEndIndex(attempt *pb.Attempt, attestedAtMs int64) uint64 {
	log, old := in.config.Log, in.oldEntries.Load()
	switch {
	case old == nil:
		return math.MaxUint64
	case old.EndIndex == 0,
		old.HasOnlyVersion3 && log.Parameters.GetMaxProposalLifetimeMs() <= log.GetIdempotencyWindowMs()/2 && in.isBoundRecent(attempt, attestedAtMs),
		hasVersion4Attestation(attempt),
		old.EndIndex <= in.config.Archive.NewReader().GetFirstRetainedIndex():
		return 0
	}
	return old.EndIndex
}

// hasVersion4Attestation requires that the attempt's summary, if it has one, matches a manifest with valid signatures.
func hasVersion4Attestation(attempt *pb.Attempt) bool {
	summary := &pb.EvidenceSummary{}
	return signing.Unmarshal(attempt.GetEvidenceSummary(), summary) == nil && slices.ContainsFunc(summary.GetItems(), func(item *pb.ItemSummary) bool {
		return item.GetSingleUse() || len(item.GetDependencies()) > 0 || len(item.GetParts()) > 0
	})
}

package ledger

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/governance"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The receipt of a resolution or label proves that its entry exists, whatever the entry's date. After a correction, that date
// can be after ledger time. The entry can be answered until governance.ResolutionWindowMs after it, so an answer is kept as long.
// That includes the key of a harmful label, which is added later, because digestWindow.prune stops at the first unexpired bucket.

// getAnswerTimeMs returns ledger time, or the later date of the entry that a valid resolution or label answers.
func (l *Ledger) getAnswerTimeMs(signed *pb.SignedAction) int64 {
	if action := signed.GetAction(); action.GetResolution() == nil && action.GetLabel() == nil { // Nothing verifies the receipt of another action.
		return l.timeMs
	}
	return max(l.timeMs, signed.GetReceipt().GetEntry().GetLedgerTimeMs())
}

func (l *Ledger) checkAnsweredDate(signed *pb.SignedAction) error {
	if aheadMs := l.getAnswerTimeMs(signed) - l.timeMs; aheadMs > 0 && !l.getRules().BindsActionsToEntries {
		return fmt.Errorf("%w: entry %d is %d ms later", governance.ErrFutureEntry, signed.GetReceipt().GetEntry().GetIndex(), aheadMs)
	}
	return nil
}

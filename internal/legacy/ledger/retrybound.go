package ledger

import (
	"errors"
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// ErrPostdated is retryable, because ledger time lags after an outage.
var ErrPostdated = errors.New("proposal is dated more than half of the idempotency window after ledger time")

// checkRetryBound keeps each admission within the range that a retry searches, which begins half of the idempotency window
// before undecided_at_ms. The checkers cannot ensure that, because a correction of ledger time may follow their checks.
func (l *Ledger) checkRetryBound(attempt *pb.Attempt) error {
	if boundMs := attempt.GetUndecidedAtMs(); boundMs > l.timeMs+l.log.GetIdempotencyWindowMs()/2 && l.getRules().IgnoresPostdatedAttempts {
		return fmt.Errorf("%w: undecided_at_ms is %d and ledger time is %d", ErrPostdated, boundMs, l.timeMs)
	}
	return nil
}

// OldEntries describes the entries of the versions before 4, whose ledgers admitted a postdated proposal.
type OldEntries struct {
	// EndIndex is the log size before the first block of version 4, or math.MaxUint64 until that block.
	EndIndex uint64
	// HasOnlyVersion3 means that the log's first block had version 3 or later.
	HasOnlyVersion3 bool
}

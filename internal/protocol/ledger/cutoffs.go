package ledger

import (
	"slices"
	"sort"

	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// cutoffsPerWindow bounds the number of cutoffs in one execution window. Entries that share a cutoff expire with the first of them.
const cutoffsPerWindow = 256

// startCutoffs gives the authorizations from blocks of version 2 the latest expiry of their pages. endIndex follows them.
func (l *Ledger) startCutoffs(endIndex uint64) {
	a := &l.authorizations
	if len(a.Cutoffs) > 0 || len(a.pages) == 0 {
		return
	}
	a.Cutoffs = []*pb.AuthorizationCutoff{{EndIndex: endIndex}}
	for _, page := range a.pages {
		a.Cutoffs[0].ExpiresAtMs = max(a.Cutoffs[0].ExpiresAtMs, l.getPageExpiryMs(page))
	}
}

// recordCutoff stores when the execution window of a new authorization ends in monotonic time.
// As for a gate, the window is that of the entry's configuration.
func (l *Ledger) recordCutoff(entryIndex uint64, pinned *genesis.Log) {
	l.startCutoffs(entryIndex)
	a, nowMs, windowMs := &l.authorizations, l.getMonotonicTimeMs(), pinned.Parameters.GetExecutionWindowMs()
	if count := len(a.Cutoffs); count > 0 {
		if lossMs := nowMs + windowMs - a.Cutoffs[count-1].GetExpiresAtMs(); 0 <= lossMs && lossMs <= windowMs/cutoffsPerWindow {
			a.Cutoffs[count-1].EndIndex = entryIndex + 1
			return
		}
	}
	for position := len(a.Cutoffs) - 1; position > 0; position-- {
		if nowMs > max(a.Cutoffs[position-1].GetExpiresAtMs(), a.Cutoffs[position].GetExpiresAtMs()) {
			a.Cutoffs = slices.Delete(a.Cutoffs, position-1, position)
		}
	}
	a.Cutoffs = append(a.Cutoffs, &pb.AuthorizationCutoff{EndIndex: entryIndex + 1, ExpiresAtMs: nowMs + windowMs})
}

// isAuthorizationExpired applies the cutoffs only to entries before a correction of ledger time. A gate enforces the window
// of the others, but cannot tell that an entry with a future date has expired, and later commits can keep its page for any time.
func (l *Ledger) isAuthorizationExpired(index uint64) bool {
	a, corrections := &l.authorizations, l.history.correctionIndexes
	if index < a.FloorIndex {
		return true
	}
	return len(corrections) > 0 && index < corrections[len(corrections)-1] && l.isPastCutoff(index)
}

func (l *Ledger) isPastCutoff(index uint64) bool {
	a := &l.authorizations
	position := sort.Search(len(a.Cutoffs), func(position int) bool { return index < a.Cutoffs[position].GetEndIndex() })
	return position < len(a.Cutoffs) && l.getMonotonicTimeMs() > a.Cutoffs[position].GetExpiresAtMs()
}

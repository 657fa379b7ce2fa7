// Package escalations keeps a validator's index of the open escalations. The index is derived from the log and is no part
// of the replicated state: it records which entries it has not seen, and a scanner reads those, latest first.
package escalations

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxOpenCount bounds the index. Beyond it, the oldest escalations become a gap until there is capacity again.
	maxOpenCount  = 1 << 16
	evictionCount = maxOpenCount / 8
	// maxListedGroups keeps a response below gRPC's default limit.
	maxListedGroups = 2048
	// maxTimeRegressionMs exceeds the age of the LogBounds of any concurrent caller.
	maxTimeRegressionMs = 10 * 60 * 1000
)

// indexRange is half-open.
type indexRange struct{ first, end uint64 }

type openEscalation struct {
	search.Escalation
	// resource is empty if a release before 0.4 indexed the entry.
	resource string
}

// Index is safe for concurrent use.
type Index struct {
	config Config
	// scanRequests wakes the scanner.
	scanRequests chan struct{}

	mutex sync.Mutex
	// open is in ascending order of index.
	open []openEscalation
	// resolutionTimesMs is keyed by the index of the escalation. It lets the scanner read entries in any order.
	resolutionTimesMs map[uint64]int64
	// The entries below endIndex are indexed, except those in gaps, which are disjoint and in ascending order.
	endIndex uint64
	gaps     []indexRange
	// ledgerTimeMs is the latest time by which entries may have been dropped as expired.
	ledgerTimeMs int64
}

// AppendEntry takes finalized entries in log order. The scanner reads those that the caller skips.
func (x *Index) AppendEntry(entry *pb.Entry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if index := entry.GetIndex(); index >= x.endIndex {
		x.extendTo(index)
		x.endIndex++
		x.addEntry(entry)
		x.evictExcess()
	}
}

func (x *Index) extendTo(logSize uint64) {
	if logSize > x.endIndex {
		x.gaps, x.endIndex = append(x.gaps, indexRange{x.endIndex, logSize}), logSize
		select {
		case x.scanRequests <- struct{}{}:
		default:
		}
	}
}

// applyBounds updates the gaps.
func (x *Index) applyBounds(bounds LogBounds) {
	x.extendTo(bounds.LogSize)
	if bounds.LedgerTimeMs < x.ledgerTimeMs-maxTimeRegressionMs { // A correction of ledger time reopens expired escalations.
		x.gaps, x.ledgerTimeMs = []indexRange{{0, x.endIndex}}, 0
	}
	x.ledgerTimeMs = max(x.ledgerTimeMs, bounds.LedgerTimeMs)
	x.gaps = subtractRange(x.gaps, indexRange{0, bounds.FirstRetainedIndex})
}

// getLastGap returns an empty range if the index is complete.
func (x *Index) getLastGap() indexRange {
	if len(x.gaps) == 0 {
		return indexRange{}
	}
	return x.gaps[len(x.gaps)-1]
}

func (x *Index) findOpen(index uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(x.open, index, func(escalation openEscalation, index uint64) int { return cmp.Compare(escalation.Index, index) })
}

func (x *Index) addEntry(entry *pb.Entry) {
	if resolution := entry.GetGovernance().GetAction().GetResolution(); resolution != nil {
		x.resolutionTimesMs[resolution.GetEscalationIndex()] = entry.GetLedgerTimeMs()
		if position, isFound := x.findOpen(resolution.GetEscalationIndex()); isFound {
			x.open = slices.Delete(x.open, position, position+1)
		}
	} else if entry.GetDecision().GetOutcome() == pb.Outcome_OUTCOME_ESCALATED {
		_, isResolved := x.resolutionTimesMs[entry.GetIndex()]
		if position, isFound := x.findOpen(entry.GetIndex()); !isFound && !isResolved {
			resource := strings.Clone(entry.GetDecision().GetSignedProposal().GetProposal().GetChange().GetResource()) // The original shares the memory of its attempt.
			x.open = slices.Insert(x.open, position, openEscalation{search.DescribeEscalation(entry), resource})
		}
	}
}

// evictExcess turns everything up to the last evicted escalation into one gap.
func (x *Index) evictExcess() {
	if len(x.open) <= maxOpenCount {
		return
	}
	count := len(x.open) - maxOpenCount + evictionCount
	evicted := indexRange{x.open[0].Index, x.open[count-1].Index + 1}
	for ; len(x.gaps) > 0 && x.gaps[0].first <= evicted.end; x.gaps = x.gaps[1:] {
		evicted = indexRange{min(evicted.first, x.gaps[0].first), max(evicted.end, x.gaps[0].end)}
	}
	x.open, x.gaps = slices.Delete(x.open, 0, count), slices.Insert(x.gaps, 0, evicted)
}

func isExpired(timeMs, ledgerTimeMs int64) bool {
	return ledgerTimeMs-timeMs >= governance.ResolutionWindowMs
}

// listOpen returns the end of the last gap, and the later escalations that can still be resolved.
// An earlier one may have a resolution in the gap.
func (x *Index) listOpen(bounds LogBounds) (open []openEscalation, firstIndex uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.applyBounds(bounds)
	firstIndex = x.getLastGap().end
	position, _ := x.findOpen(max(firstIndex, bounds.FirstRetainedIndex))
	return removeExpired(slices.Clone(x.open[position:]), bounds.LedgerTimeMs), firstIndex
}

func removeExpired(escalations []openEscalation, ledgerTimeMs int64) []openEscalation {
	return slices.DeleteFunc(escalations, func(escalation openEscalation) bool { return isExpired(escalation.TimeMs, ledgerTimeMs) })
}

// ListEscalations returns the latest page of the open escalations below endIndex, or of all if that is 0.
func (x *Index) ListEscalations(bounds LogBounds, endIndex uint64) *pb.ListEscalationsResponse {
	open, firstIndex := x.listOpen(bounds)
	return buildResponse(open, firstIndex, endIndex)
}

// ListInScope is ListEscalations for the resources that isInScope accepts.
func (x *Index) ListInScope(bounds LogBounds, endIndex uint64, isInScope func(resource string) bool) *pb.ListEscalationsResponse {
	open, firstIndex := x.listOpen(bounds)
	for _, escalation := range open {
		if escalation.resource == "" {
			firstIndex = escalation.Index + 1
		}
	}
	return buildResponse(slices.DeleteFunc(open, func(escalation openEscalation) bool { return !isInScope(escalation.resource) }), firstIndex, endIndex)
}

func omitResources(open []openEscalation) []search.Escalation {
	escalations := make([]search.Escalation, len(open))
	for position, escalation := range open {
		escalations[position] = escalation.Escalation
	}
	return escalations
}

func buildResponse(open []openEscalation, firstIndex, endIndex uint64) *pb.ListEscalationsResponse {
	open = slices.DeleteFunc(open, func(escalation openEscalation) bool { return endIndex != 0 && escalation.Index >= endIndex })
	listed := search.LimitGroups(omitResources(open), maxListedGroups)
	response := &pb.ListEscalationsResponse{Groups: search.GroupEscalations(listed), FirstIndex: firstIndex}
	if len(listed) < len(open) && listed[0].Index > firstIndex {
		response.FirstIndex, response.HasEarlierPage = listed[0].Index, true
	}
	return response
}

// GetStatus returns the count and the age of the open escalations of the log.
func (x *Index) GetStatus(bounds LogBounds) *pb.EscalationStatus {
	open, firstIndex := x.listOpen(bounds)
	status := &pb.EscalationStatus{OpenCount: uint64(len(open)), FirstIndex: firstIndex}
	if len(open) > 0 {
		status.OldestTimeMs = open[0].TimeMs
	}
	return status
}

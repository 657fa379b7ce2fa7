package statesync

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	minTransferTimeout = 1500 * time.Millisecond
	maxTransferTimeout = 2 * time.Minute
)

// responseTimes adapts the timeout of transfers to a slow link. Only late responses raise it, so a partition does not,
// and only those of more than f peers. The zero value gives minTransferTimeout.
type responseTimes struct {
	overdue []overdueRequest
	// lateTimes holds, by peer, the time that its latest late response took.
	lateTimes [validatorset.MaxValidators]time.Duration
}

type overdueRequest struct {
	id     uint64
	peer   int
	sentAt time.Duration
}

func (r *responseTimes) getTimeout(byzantineCount int) time.Duration {
	sorted := r.lateTimes
	slices.Sort(sorted[:])
	return min(max(2*sorted[len(sorted)-1-byzantineCount], minTransferTimeout), maxTransferTimeout)
}

func (r *responseTimes) recordTimeout(request overdueRequest) {
	r.overdue = append(slices.DeleteFunc(r.overdue, func(other overdueRequest) bool { return request.sentAt-other.sentAt > maxTransferTimeout }), request)
}

// recordLate ignores a response unless its request has timed out.
func (r *responseTimes) recordLate(requestID uint64, peer int, now time.Duration) {
	if position := slices.IndexFunc(r.overdue, func(request overdueRequest) bool { return request.id == requestID && request.peer == peer }); position >= 0 {
		r.lateTimes[peer] = now - r.overdue[position].sentAt
		r.overdue = slices.Delete(r.overdue, position, position+1)
	}
}

// recordAccepted halves the late times, down to responseTime.
func (r *responseTimes) recordAccepted(responseTime time.Duration) {
	for peer, lateTime := range r.lateTimes {
		r.lateTimes[peer] = min(lateTime, max(lateTime/2, responseTime))
	}
}

package repair

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// maxScrubAttempts keeps a segment whose record is unavailable from delaying the scrub of the others.
	maxScrubAttempts = 60
	// Unless a rate is configured, the scrub reads at MinScrubRate, in bytes per second, or as fast as a
	// pass of MaxScrubPassTime needs.
	MinScrubRate     = 8 << 20
	MaxScrubPassTime = 30 * 24 * time.Hour
	// maxScrubLag is how far the scrub catches up with its schedule, so that the latency of its reads does not lower its rate.
	maxScrubLag = time.Second
)

// scrub reads the objects in ascending passes, except the cold ones and those that another task reads whole.
type scrub struct {
	task
	nextNumber   uint64
	attemptCount int
	NextPassAt   time.Duration
}

func (r *reconciler) scrubNextSegment(done func(time.Duration)) bool {
	s, stored := &r.Scrub, r.getStoredSegments()
	if r.env.ColdAge > 0 && !r.ColdScrub.isEndKnown {
		return false
	}
	remaining := format.NumberSet{}.AddRanges(r.getWarmSegments()).RemoveRange(format.NumberRange{End: s.nextNumber}).
		Subtract(r.damaged).Subtract(r.getUnverified())
	if remaining.IsEmpty() && !stored.IsEmpty() {
		s.nextNumber, s.DueAt = 0, max(s.NextPassAt, r.env.Scheduler.GetElapsed()+environment.RetryDelay)
		s.NextPassAt = s.DueAt + r.env.ScrubInterval
	}
	if remaining.IsEmpty() || r.active.Contains(remaining[0].First) {
		return false
	}
	r.runExclusively(remaining[0].First, r.scrubSegment, done)
	return true
}

func (r *reconciler) scrubSegment(number uint64, done func(time.Duration)) {
	s, proofCount := &r.Scrub, r.verifier.ownProofCount
	r.checkDigest(number, func(segment *pb.Segment, err error) {
		if s.attemptCount++; segment != nil || s.attemptCount >= maxScrubAttempts {
			s.nextNumber, s.attemptCount = number+1, 0
		}
		readCount := uint64(1)
		if r.verifier.ownProofCount > proofCount { // After an upgrade, all validators need proofs at once.
			readCount += uint64(r.env.Log.Committee.GetFaultTolerance() + 1 + r.env.Log.ByzantineCount)
		}
		r.paceTask(&s.task, segment, func(size uint64) time.Duration {
			return GetScrubPeriod(r.env.Options, readCount*size, r.getWarmSegments().CountNumbers())
		})
		done(getRetryPause(err))
	})
}

// checkDigest reads a whole object, which no longer counts as held unless it matches its digest.
func (r *reconciler) checkDigest(number uint64, done func(*pb.Segment, error)) {
	r.verifier.proveObject(number, func(segment *pb.Segment, err error) {
		if err != nil {
			delete(r.matches.expiresAt, number)
		}
		if segment != nil && r.env.IsRetained(number) {
			r.reportReadFailure(number, err)
		}
		if errors.Is(err, errUnprovable) || errors.Is(err, errProofDelayed) {
			r.unverified = r.unverified.AddNumbers(number)
		} else if errors.Is(err, errForgedObject) || errors.Is(err, errReplacedObject) {
			r.env.Logger.Error("another writer has replaced an object; verifying all adopted objects again", "segment", number)
			r.invalidateChecks()
		}
		done(segment, err)
	})
}

// paceTask delays t by the result of getPeriod for the size of an object that it has read. segment may be nil.
func (r *reconciler) paceTask(t *task, segment *pb.Segment, getPeriod func(size uint64) time.Duration) {
	if layout, err := r.env.GetLayout(segment); err == nil {
		t.DueAt = max(t.DueAt, r.env.Scheduler.GetElapsed()-maxScrubLag) + getPeriod(layout.GetRowsSize(segment))
	}
}

// GetScrubPeriod returns the time that the scrub allots to an object of size bytes, among objectCount.
func GetScrubPeriod(o environment.Options, size, objectCount uint64) time.Duration {
	if o.ScrubRate > 0 {
		return environment.GetTransferTime(size, o.ScrubRate)
	}
	return min(environment.GetTransferTime(size, MinScrubRate), MaxScrubPassTime/time.Duration(max(objectCount, 1)))
}

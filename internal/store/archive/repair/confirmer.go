package repair

import (
	"errors"
	"maps"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// confirmationRate is in bytes per second. It spreads the hashing of a partition's objects, which would otherwise
	// take several cores from the proposals at once. See journal/bugs/v6-1-eviction-trusts-trailers.md.
	confirmationRate = 128 << 20
	// maxConfirmationBytes bounds the objects that a confirmer has in memory.
	maxConfirmationBytes = 64 << 20
)

// confirmer confirms this validator's objects for an eviction. The own eviction and those of the peers each have one,
// so that a peer's requests cannot delay the former.
//
// Invariant: it confirms an object only if a full read has matched its digest within getMatchLifetime, the latest read
// has found its trailer, and it counts as held before and after that read.
type confirmer struct {
	repairer *Repairer
	memory   semaphore
	// nextReadAt enforces confirmationRate.
	nextReadAt time.Duration
}

func newConfirmer(repairer *Repairer) *confirmer {
	return &confirmer{repairer: repairer, memory: semaphore{capacity: maxConfirmationBytes}}
}

// digestMatches holds, by segment, the time until which a full read need not be repeated.
type digestMatches struct {
	expiresAt map[uint64]time.Duration
	// The expired elements are deleted once there are pruneCount elements.
	pruneCount int
}

func (m *digestMatches) addMatch(number uint64, now, lifetime time.Duration) {
	if m.expiresAt[number] = now + lifetime; len(m.expiresAt) >= m.pruneCount {
		maps.DeleteFunc(m.expiresAt, func(_ uint64, expiresAt time.Duration) bool { return expiresAt <= now })
		m.pruneCount = 2 * len(m.expiresAt)
	}
}

// getMatchLifetime returns the time in which the scrub would read a partition, which is an eighth of the hot window.
// The check of a partition is repeated until the next snapshot, and must not read more than the scrub meanwhile.
func (c *confirmer) getMatchLifetime() time.Duration {
	return environment.GetTransferTime(c.repairer.env.Store.GetWindowUsage().LimitBytes/8, MinScrubRate)
}

// confirmObject reports each failed read to the reconciler. readBytes is 0 unless it has read the whole object.
func (c *confirmer) confirmObject(
	segment *pb.Segment,
	layout format.Layout,
	done func(isConfirmed bool, readBytes uint64),
) {
	r, scheduler := c.repairer.Reconciler, c.repairer.env.Scheduler
	number, size := segment.GetNumber(), layout.GetRowsSize(segment)
	isHeld := func() bool { return c.repairer.listReadableSegments().Contains(number) }
	c.memory.acquireWeight(size, func(release func()) {
		finish := func(err error, readBytes uint64) {
			scheduler.RunAfter(0, release)
			done(err == nil && isHeld(), readBytes)
		}
		switch {
		case !isHeld():
			finish(nil, 0)
		case scheduler.GetElapsed() < r.matches.expiresAt[number]:
			c.checkTrailer(number, func(err error) { finish(err, 0) })
		default:
			c.readObject(number, size, func(err error) { finish(err, size) })
		}
	})
}

func (c *confirmer) readObject(number, size uint64, done func(error)) {
	r, scheduler := c.repairer.Reconciler, c.repairer.env.Scheduler
	now := scheduler.GetElapsed()
	startAt := max(c.nextReadAt, now)
	c.nextReadAt = startAt + environment.GetTransferTime(size, confirmationRate)
	scheduler.RunAfter(startAt-now, func() {
		lossCount := r.BucketLosses.Count
		r.checkDigest(number, func(_ *pb.Segment, err error) {
			if err == nil && lossCount == r.BucketLosses.Count {
				r.matches.addMatch(number, scheduler.GetElapsed(), c.getMatchLifetime())
			}
			done(err)
		})
	})
}

func (c *confirmer) checkTrailer(number uint64, done func(error)) {
	r := c.repairer.Reconciler
	r.inspector.checkTrailer(number, func(_ *pb.Segment, err error) {
		switch {
		case !r.env.IsRetained(number):
		case objectstore.IsLoss(err):
			r.reportLoss(number, err)
		case errors.Is(err, objectstore.ErrUnreadable):
			r.markUnchecked(format.MakeRangeOf(number))
		}
		done(err)
	})
}

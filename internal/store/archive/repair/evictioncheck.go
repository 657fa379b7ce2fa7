package repair

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// checkLifetime is the time after its latest confirmed segment at which an evictionPass is discarded.
	checkLifetime = environment.MaxProbeInterval
	// minCheckedSegmentLimit is the lower bound of getSegmentLimit.
	minCheckedSegmentLimit = 1024
	// maxActiveOwnChecks and maxActiveChecks together leave workers of runloop.PoolArchive to other requests.
	maxActiveOwnChecks  = 4
	maxActivePeerChecks = 16
)

// evictionCheck lets the store evict history only just after a read has confirmed each of its segments. The reports do not
// suffice, because a validator reports an object as held until the probe or the scrub happens to read it.
//
// This validator's own object confirms a segment. Once the eviction is urgent, so does the same check by t+1+f peers.
type evictionCheck struct {
	env        *environment.Environment
	repairer   *Repairer
	fetcher    *read.Fetcher
	own, peers segmentCheck
	isLocating bool
	// running and completed may be nil. completed sets the store's eviction limit.
	running, completed *evictionPass
}

// segmentCheck is one source of confirmations.
type segmentCheck struct {
	// active holds the segments of the reads in progress, and those whose retry is delayed.
	active    format.NumberSet
	slotCount uint64
	position  cursor
}

// evictionPass confirms the segments of one storage.EvictionCandidate.
type evictionPass struct {
	end storage.Position
	// confirmedLocally holds the segments that only this validator's objects have confirmed.
	pending, confirmedLocally format.NumberSet
	progressAt                time.Duration
}

// UpdateLimit sets the store's eviction limit, and starts the reads that are due.
func (c *evictionCheck) UpdateLimit() {
	held := c.repairer.listReadableSegments()
	c.running, c.completed = c.selectValid(c.running, held), c.selectValid(c.completed, held)
	if c.running != nil && c.running.pending.IsEmpty() {
		c.running, c.completed = nil, c.running
	}
	var limit storage.Position
	if c.completed != nil {
		limit = c.completed.end
	}
	c.env.Store.SetEvictionLimit(limit)

	candidate, isFound := c.env.Store.FindEvictionCandidate()
	switch pass := c.running; {
	case !isFound:
	case pass != nil:
		c.startChecks(pass, &c.own, pass.pending.Intersect(held), c.checkOwnObject)
		if candidate.IsUrgent {
			c.startChecks(pass, &c.peers, pass.pending, c.checkPeerObjects)
		}
	case c.completed == nil || limit != candidate.End || c.env.Scheduler.GetElapsed() >= c.completed.progressAt+checkLifetime/2:
		c.startPass(candidate)
	}
}

// selectValid returns nil if pass has expired, or relies on an object that is no longer in held.
func (c *evictionCheck) selectValid(pass *evictionPass, held format.NumberSet) *evictionPass {
	if pass == nil || c.env.Scheduler.GetElapsed() >= pass.progressAt+checkLifetime {
		return nil
	}
	firstRetained, _ := c.env.GetCatalog().GetFirstRetained()
	pruned := format.NumberRange{End: firstRetained}
	if pass.pending = pass.pending.RemoveRange(pruned); !pass.confirmedLocally.RemoveRange(pruned).Subtract(held).IsEmpty() {
		return nil
	}
	return pass
}

// getSegmentLimit bounds a pass to the newest segments of each range, because an earlier release did not record the history that it skipped.
// It is 32 times the number of full segments in a partition, because those of an idle log are smaller.
func (c *evictionCheck) getSegmentLimit() uint64 {
	return max(4*c.env.Store.GetWindowUsage().LimitBytes/c.env.Log.GetArchiveParameters().GetSegmentBytes(), minCheckedSegmentLimit)
}

func (c *evictionCheck) startPass(candidate storage.EvictionCandidate) {
	if c.isLocating {
		return
	}
	c.isLocating = true
	segmentLimit := c.getSegmentLimit()
	read.Run(c.repairer.Readers, func(r *read.Reader) (pending format.NumberSet, err error) {
		for _, history := range candidate.Ranges {
			numbers, err := r.FindSegmentsBetween(history.Start, history.End)
			if err != nil {
				return nil, err
			}
			numbers.First = max(numbers.First, numbers.End-min(numbers.End, segmentLimit))
			pending = pending.AddRanges(numbers)
		}
		return pending, nil
	}, func(pending format.NumberSet, err error) {
		if err != nil {
			c.env.Scheduler.RunAfter(environment.RetryDelay, func() { c.isLocating = false })
			return
		}
		c.isLocating = false
		c.running = &evictionPass{end: candidate.End, pending: pending, progressAt: c.env.Scheduler.GetElapsed()}
		c.UpdateLimit()
	})
}

func (c *evictionCheck) startChecks(pass *evictionPass, source *segmentCheck, numbers format.NumberSet, check func(number uint64, done func(isConfirmed bool))) {
	for source.active.CountNumbers() < source.slotCount {
		number, isFound := source.position.selectNext(numbers.Subtract(source.active))
		if !isFound {
			return
		}
		source.active = source.active.AddNumbers(number)
		check(number, func(isConfirmed bool) {
			var delay time.Duration
			if !isConfirmed {
				delay = environment.RetryDelay
			} else if pass.pending.Contains(number) {
				pass.pending, pass.progressAt = pass.pending.RemoveNumber(number), c.env.Scheduler.GetElapsed()
				if source == &c.own {
					pass.confirmedLocally = pass.confirmedLocally.AddNumbers(number)
				}
			}
			c.env.Scheduler.RunAfter(delay, func() {
				source.active = source.active.RemoveNumber(number)
				c.UpdateLimit()
			})
		})
	}
}

// checkOwnObject reads the trailer, and reports a failure to the reconciler.
func (c *evictionCheck) checkOwnObject(number uint64, done func(isConfirmed bool)) {
	r := c.repairer.Reconciler
	r.inspector.checkTrailer(number, func(_ *pb.Segment, err error) {
		switch {
		case !c.env.IsRetained(number):
		case objectstore.IsLoss(err):
			r.reportLoss(number, err)
		case errors.Is(err, objectstore.ErrUnreadable):
			r.markUnchecked(format.MakeRangeOf(number))
		}
		done(err == nil)
	})
}

// checkPeerObjects asks each peer that reports the object as held to run ConfirmObject.
func (c *evictionCheck) checkPeerObjects(number uint64, done func(isConfirmed bool)) {
	c.repairer.Reconciler.inspector.findSegment(number, func(_ *pb.Segment, layout format.Layout, err error) {
		if err != nil {
			done(false)
			return
		}
		request := &pb.SegmentReadRequest{RequestId: c.fetcher.AllocateRequestID(), Number: number, ConfirmsObject: true}
		shards, liarCount := genesis.ShardLayout{Count: layout.GetShardCount(), DataCount: layout.GetDataShardCount()}, c.env.Log.ByzantineCount
		peers := c.repairer.Availability.listOtherHolders(number)
		query := &hedge.Request[*pb.SegmentReadResponse]{Sources: peers, MissingCount: shards.DataCount + liarCount, SpareCount: len(peers), Done: done}
		var holders []int
		query.Verify = func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
			if !response.GetIsConfirmed() {
				report(false)
				return
			}
			holders = append(holders, peer)
			report(query.MissingCount > 1 || shards.CountTolerableLosses(holders) >= liarCount) // A larger committee repeats shards.
		}
		c.fetcher.StartQuery(request, query)
	})
}

// ConfirmObject answers a peer's request with confirms_object. It confirms only an object that counts as held before and
// after the read, because the scrub can find corrupt rows in an object whose trailer is correct.
func (c *evictionCheck) ConfirmObject(number uint64, done func(isConfirmed bool)) {
	if !c.repairer.listReadableSegments().Contains(number) {
		done(false)
		return
	}
	c.checkOwnObject(number, func(isIntact bool) { done(isIntact && c.repairer.listReadableSegments().Contains(number)) })
}

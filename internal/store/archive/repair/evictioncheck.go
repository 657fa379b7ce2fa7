package repair

import (
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// checkLifetime is the time after its latest confirmed segment at which an evictionPass is discarded.
	checkLifetime = environment.MaxProbeInterval
	// minCheckedSegmentCount keeps discardSkipped from applying to a window of few, small segments.
	minCheckedSegmentCount = 1024
	// maxActiveOwnChecks and maxActiveChecks together leave workers of runloop.PoolArchive to other requests.
	maxActiveOwnChecks = 4
	// MaxActivePeerChecks is also the number of confirmations that a validator queues for one peer.
	MaxActivePeerChecks = 16
)

// evictionCheck lets the store evict history only just after a confirmer has passed each of its segments. The reports
// do not suffice, because a validator reports an object as held until the probe or the scrub happens to read it.
//
// This validator's own object confirms a segment. Once the eviction is urgent, so does the same check by peers whose
// objects survive the loss of f object stores. A validator's shard is thus always on its disk or in a verified object,
// unless those peers can rebuild it.
type evictionCheck struct {
	env        *environment.Environment
	repairer   *Repairer
	fetcher    *read.Fetcher
	own, peers segmentCheck
	// peerConfirmer serves the peers' requests.
	ownConfirmer, peerConfirmer *confirmer
	isLocating                  bool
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
	// confirmedBytes is the size of the objects of the confirmedCount segments that have left pending.
	confirmedCount, confirmedBytes uint64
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

// discardSkipped ends the descent of pass at number once it has confirmed more bytes than the hot window has. An object
// is smaller than the local data of its segment, so the earlier ones are history that a release before 0.5 skipped
// without a record.
func (c *evictionCheck) discardSkipped(pass *evictionPass, number uint64) {
	if pass.confirmedCount >= minCheckedSegmentCount && pass.confirmedBytes > c.env.Store.GetWindowUsage().UsedBytes {
		pass.pending = pass.pending.RemoveRange(format.NumberRange{End: number})
	}
}

func (c *evictionCheck) startPass(candidate storage.EvictionCandidate) {
	if c.isLocating {
		return
	}
	c.isLocating = true
	read.Run(c.repairer.Readers, func(r *read.Reader) (pending format.NumberSet, err error) {
		for _, history := range candidate.Ranges {
			numbers, err := r.FindSegmentsBetween(history.Start, history.End)
			if err != nil {
				return nil, err
			}
			pending = pending.AddRanges(numbers)
		}
		return pending, nil
	}, func(pending format.NumberSet, err error) {
		if err != nil {
			c.env.Scheduler.RunAfter(environment.RetryDelay, func() { c.isLocating = false })
			return
		}
		c.isLocating, c.own.position, c.peers.position = false, cursor{}, cursor{}
		c.running = &evictionPass{end: candidate.End, pending: pending, progressAt: c.env.Scheduler.GetElapsed()}
		c.UpdateLimit()
	})
}

// objectCheck examines the objects of segment, and passes done whether they confirm it.
type objectCheck func(segment *pb.Segment, layout format.Layout, done func(isConfirmed bool))

func (c *evictionCheck) startChecks(
	pass *evictionPass, source *segmentCheck, numbers format.NumberSet, check objectCheck,
) {
	for source.active.CountNumbers() < source.slotCount {
		number, isFound := source.position.selectNext(numbers.Subtract(source.active))
		if !isFound {
			return
		}
		source.active = source.active.AddNumbers(number)
		releaseSlot := func(delay time.Duration) {
			c.env.Scheduler.RunAfter(delay, func() {
				source.active = source.active.RemoveNumber(number)
				c.UpdateLimit()
			})
		}
		c.repairer.Reconciler.inspector.findSegment(number, func(segment *pb.Segment, layout format.Layout, err error) {
			if err != nil {
				releaseSlot(environment.RetryDelay)
				return
			}
			check(segment, layout, func(isConfirmed bool) {
				if !isConfirmed {
					releaseSlot(environment.RetryDelay)
					return
				}
				c.recordConfirmation(pass, source, number, layout.GetRowsSize(segment))
				releaseSlot(0)
			})
		})
	}
}

func (c *evictionCheck) recordConfirmation(pass *evictionPass, source *segmentCheck, number, objectBytes uint64) {
	if !pass.pending.Contains(number) {
		return
	}
	pass.pending, pass.progressAt = pass.pending.RemoveNumber(number), c.env.Scheduler.GetElapsed()
	pass.confirmedCount, pass.confirmedBytes = pass.confirmedCount+1, pass.confirmedBytes+objectBytes
	if source == &c.own {
		pass.confirmedLocally = pass.confirmedLocally.AddNumbers(number)
	}
	c.discardSkipped(pass, number)
}

func (c *evictionCheck) checkOwnObject(segment *pb.Segment, layout format.Layout, done func(isConfirmed bool)) {
	c.ownConfirmer.confirmObject(segment, layout, func(isConfirmed bool, _ uint64) { done(isConfirmed) })
}

// checkPeerObjects asks each peer that reports the object as held to run ConfirmObject.
func (c *evictionCheck) checkPeerObjects(segment *pb.Segment, layout format.Layout, done func(isConfirmed bool)) {
	number, availability, liarCount := segment.GetNumber(), c.repairer.Availability, c.env.Log.ByzantineCount
	request := &pb.SegmentReadRequest{
		RequestId: c.fetcher.AllocateRequestID(), Number: number, ConfirmsObject: true, IsRepair: true,
	}
	shards := genesis.ShardLayout{Count: layout.GetShardCount(), DataCount: layout.GetDataShardCount()}
	peers := availability.listOtherHolders(number)
	query := &hedge.Request[*pb.SegmentReadResponse]{
		Sources: peers, MissingCount: shards.DataCount + liarCount, SpareCount: len(peers), Done: done,
	}
	var holders []int
	query.Verify = func(peer int, response *pb.SegmentReadResponse, report func(bool)) {
		if !response.GetIsConfirmed() {
			report(false)
			return
		}
		holders = append(holders, peer)
		// Peers can share a store, and those of a larger committee repeat shards.
		report(query.MissingCount > 1 || availability.storeIDs.CountTolerableLosses(shards, holders) >= liarCount)
	}
	c.fetcher.StartQuery(request, query)
}

// ConfirmObject answers a peer's request with confirms_object.
func (c *evictionCheck) ConfirmObject(number uint64, done func(isConfirmed bool, readBytes uint64)) {
	if !c.repairer.listReadableSegments().Contains(number) {
		done(false, 0)
		return
	}
	c.repairer.Reconciler.inspector.findSegment(number, func(segment *pb.Segment, layout format.Layout, err error) {
		if err != nil {
			done(false, 0)
		} else {
			c.peerConfirmer.confirmObject(segment, layout, done)
		}
	})
}

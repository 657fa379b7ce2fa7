package archive

import (
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	confirmationPollInterval = 500 * time.Millisecond
	// slowHolderTimeout bounds the wait, after a quorum's confirmations, for the other holders that answer.
	slowHolderTimeout = 10 * time.Second
)

// rationaleDispersal makes the holders collect their shards of the parts that a rationaleHandover has copied,
// because their cursors may have passed those segments. It polls each holder until that confirms the latest revision.
type rationaleDispersal struct {
	env        *environment
	fetcher    *fetcher
	segments   numberRange
	revisionID uint64
	// collecting holds the unconfirmed holders that answered their latest poll, and polled those with a poll in progress.
	unconfirmed, collecting, polled validatorset.Set
	// isAwaited is set while Service.IsComplete waits for confirmations. deadline applies once a quorum has confirmed,
	// and handoverTimeout after revisedAt in any case.
	isAwaited           bool
	deadline, revisedAt time.Duration
}

func newRationaleDispersal(fetcher *fetcher, progress *pb.ArchiveProgress) *rationaleDispersal {
	d := &rationaleDispersal{env: fetcher.env, fetcher: fetcher, segments: decodeRange(progress.GetRevisedSegments())}
	for _, name := range progress.GetUnconfirmedHolders() {
		if holder, isMember := d.env.Log.FindValidatorByName(name); isMember && holder != d.env.Self {
			d.unconfirmed.Add(holder)
		}
	}
	if !d.unconfirmed.IsEmpty() {
		d.revisionID, d.revisedAt, d.isAwaited = fetcher.allocateRequestID(), d.env.Scheduler.GetElapsed(), !d.hasQuorum()
	}
	return d
}

func (d *rationaleDispersal) saveProgress(progress *pb.ArchiveProgress) {
	for holder := range d.unconfirmed.All() {
		progress.RevisedSegments = d.segments.encode()
		progress.UnconfirmedHolders = append(progress.UnconfirmedHolders, d.env.Log.Validators[holder].GetName())
	}
}

// addSegment starts a new revision that includes segment number.
func (d *rationaleDispersal) addSegment(number uint64, isAwaited bool) {
	if d.unconfirmed.IsEmpty() {
		d.segments = numberRange{}
	}
	d.segments, d.revisionID, d.isAwaited = d.segments.join(numberRange{number, number + 1}), d.fetcher.allocateRequestID(), d.isAwaited || isAwaited
	d.revisedAt = d.env.Scheduler.GetElapsed()
	for holder := range d.env.Log.Committee.GetSize() {
		if holder != d.env.Self {
			d.unconfirmed.Add(holder)
		}
	}
}

func (d *rationaleDispersal) hasQuorum() bool {
	return d.unconfirmed.Count() <= d.env.Log.Committee.GetFaultTolerance()
}

func (d *rationaleDispersal) pollHolders() {
	if now := d.env.Scheduler.GetElapsed(); d.isAwaited && now-d.revisedAt > handoverTimeout {
		d.isAwaited = false
		d.env.Logger.Warn("the handover no longer waits for the shards of the copied rationales", "unconfirmed_holders", d.unconfirmed.Count())
	} else if !d.hasQuorum() {
		d.deadline = now + slowHolderTimeout
	} else if d.collecting.IsEmpty() || now >= d.deadline {
		d.isAwaited = false
	}
	for holder := range d.unconfirmed.Subtract(d.polled).All() {
		d.polled.Add(holder)
		request := &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_REVISED, RevisedSegments: d.segments.encode(), RevisionId: d.revisionID}
		d.fetcher.queryPeer(holder, request, func(response *pb.SegmentReadResponse) {
			if d.collecting.Remove(holder); response.GetIsRevisionCollected() && request.GetRevisionId() == d.revisionID {
				d.unconfirmed.Remove(holder)
			} else if response != nil {
				d.collecting.Add(holder)
			}
			d.env.Scheduler.RunAfter(confirmationPollInterval, func() { d.polled.Remove(holder) })
		})
	}
}

// collectRevision handles a poll of a successor's rationaleDispersal, and reports whether its shards are stored.
// A liar only keeps its own cursor busy, at that cursor's share of RepairRate.
func (c *rationaleCollector) collectRevision(peer int, request *pb.SegmentReadRequest) (isCollected bool) {
	for _, cursor := range c.cursors {
		if cursor.peer != peer || c.restorer.countCustody(peer) < 2 {
			continue
		}
		if cursor.revisionID != request.GetRevisionId() {
			cursor.revisionID, cursor.revised = request.GetRevisionId(), decodeRange(request.GetRevisedSegments())
			cursor.isReset = cursor.isReset || cursor.revised.contains(cursor.number)
		}
		return cursor.revised.isEmpty()
	}
	return true
}

package archive

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxCopiedParts and maxCopiedBytes bound what a lying peer can store per segment, because a copy is not verified.
const (
	maxCopiedParts = 64
	maxCopiedBytes = 4 * maxRationalePartBytes
)

// authoredSets hold the rationales of a validator and of its predecessors.
var authoredSets = []pb.RationaleSet{pb.RationaleSet_RATIONALE_SET_OWN, pb.RationaleSet_RATIONALE_SET_UNOWNED, pb.RationaleSet_RATIONALE_SET_RESTORED}

func (e *environment) formatSetSuffix(set pb.RationaleSet) string {
	switch set {
	case pb.RationaleSet_RATIONALE_SET_UNOWNED:
		return ""
	case pb.RationaleSet_RATIONALE_SET_COPIED:
		return e.formatOwnSuffix() + "-copied"
	case pb.RationaleSet_RATIONALE_SET_RESTORED:
		return e.formatOwnSuffix() + "-restored"
	default:
		return e.formatOwnSuffix()
	}
}

// rationaleCopier copies a peer's rationales of each sealed segment into this validator's bucket.
// Nothing waits for it, because that peer may be faulty.
type rationaleCopier struct {
	env     *environment
	fetcher *fetcher
	peer    int
	sources []pb.RationaleSet
	target  pb.RationaleSet

	// nextNumber is the end of the copied segments.
	nextNumber uint64
	position   copyPosition
	isBusy     bool
	// answeredAt is the time of the peer's latest answer.
	answeredAt time.Duration
}

// copyPosition is the progress within one segment.
type copyPosition struct {
	number                                        uint64
	sourceIndex, partNumber, partCount, byteCount int
}

func (p *copyPosition) addPart(byteCount int) {
	p.partNumber, p.partCount, p.byteCount = p.partNumber+1, p.partCount+1, p.byteCount+byteCount
}

func (p *copyPosition) isFull() bool {
	return p.partCount >= maxCopiedParts || p.byteCount >= maxCopiedBytes
}

// newRationaleCopiers returns one that copies the previous validator's rationales, and one that restores those of
// this validator's index from the next validator's copy. Each begins again if a membership change has replaced its peer.
func newRationaleCopiers(env *environment, fetcher *fetcher, progress *pb.ArchiveProgress) (copying, restoring *rationaleCopier) {
	validatorCount := env.Log.Committee.GetSize()
	copying = &rationaleCopier{
		env: env, fetcher: fetcher, peer: (env.Self + validatorCount - 1) % validatorCount,
		sources: authoredSets, target: pb.RationaleSet_RATIONALE_SET_COPIED,
	}
	restoring = &rationaleCopier{
		env: env, fetcher: fetcher, peer: (env.Self + 1) % validatorCount,
		sources: []pb.RationaleSet{pb.RationaleSet_RATIONALE_SET_COPIED}, target: pb.RationaleSet_RATIONALE_SET_RESTORED,
	}
	if progress.GetPreviousValidator() == copying.getPeerName() {
		copying.nextNumber = progress.GetNextCopiedSegment()
	}
	if progress.GetNextValidator() == restoring.getPeerName() {
		restoring.nextNumber = progress.GetNextRestoredSegment()
	}
	return copying, restoring
}

func (c *rationaleCopier) getPeerName() string { return c.env.Log.ListPeers()[c.peer].GetName() }

func (c *rationaleCopier) copyNextPart() {
	catalog := c.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	if c.nextNumber = max(c.nextNumber, firstNumber); c.isBusy || c.peer == c.env.Self || c.nextNumber >= catalog.getSealedCount() {
		return
	}
	if c.isBusy = true; c.position.number != c.nextNumber {
		c.position = copyPosition{number: c.nextNumber}
	}
	request := &pb.SegmentReadRequest{Number: c.nextNumber, RationaleSet: c.sources[c.position.sourceIndex], Offset: uint64(c.position.partNumber)}
	c.requestPart(request, func(response *pb.SegmentReadResponse) {
		packed := response.GetData()
		if len(packed) == 0 {
			c.finishPart(0, response != nil)
			return
		}
		var err error
		c.env.Scheduler.RunJob(runloop.PoolArchive, func() { err = c.env.putCopiedPart(request.GetNumber(), c.target, packed) }, func() { c.finishPart(len(packed), err == nil) })
	})
}

// requestPart passes done the peer's answer, or nil.
func (c *rationaleCopier) requestPart(request *pb.SegmentReadRequest, done func(*pb.SegmentReadResponse)) {
	request.RequestId = c.fetcher.allocateRequestID()
	var answer *pb.SegmentReadResponse
	c.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: []int{c.peer}, MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			if size := len(response.GetData()); size > 0 && size <= 2*maxRationalePartBytes || size == 0 && response.GetIsPartAbsent() {
				answer, c.answeredAt = response, c.env.Scheduler.GetElapsed()
			}
			report(answer != nil)
		},
		Done: func(bool) { done(answer) },
	})
}

// putCopiedPart adds a peer's part of segment number to the set target.
func (e *environment) putCopiedPart(number uint64, target pb.RationaleSet, packed []byte) error {
	if target == pb.RationaleSet_RATIONALE_SET_RESTORED {
		for _, ownSuffix := range []string{e.formatOwnSuffix(), ""} {
			if _, isStored, err := e.findRationalePart(number, 0, ownSuffix, packed); isStored || err != nil {
				return err
			}
		}
		e.restoredSetMutex.Lock()
		defer e.restoredSetMutex.Unlock()
	}
	suffix := e.formatSetSuffix(target)
	partNumber, err := e.putRationalePart(number, 0, suffix, packed)
	if firstNumber, _ := e.getCatalog().getFirstRetained(); err == nil && number < firstNumber { // Retention has overtaken the upload.
		err = e.Bucket.Delete(formatRationaleKey(e.Log.ID, number, partNumber, suffix))
	}
	return err
}

// finishPart takes a byteCount of 0 at the end of a set.
func (c *rationaleCopier) finishPart(byteCount int, isSuccessful bool) {
	position, delay := &c.position, checkPause
	switch {
	case !isSuccessful:
		delay = retryDelay
	case byteCount == 0:
		position.sourceIndex, position.partNumber = position.sourceIndex+1, 0
	default:
		position.addPart(byteCount)
	}
	if position.isFull() {
		c.env.Logger.Warn("further rationales of a segment are not copied", "segment", position.number, "peer", c.peer, "bytes", position.byteCount)
		position.sourceIndex = len(c.sources)
	}
	if position.sourceIndex == len(c.sources) {
		if position.number == c.nextNumber {
			c.nextNumber++
		}
		*position = copyPosition{number: c.nextNumber}
	}
	c.env.Scheduler.RunAfter(delay, func() {
		c.isBusy = false
		c.copyNextPart()
	})
}

// rationaleServer answers the rationaleCopiers of peers.
type rationaleServer struct {
	env             *environment
	readers         *readerFactory
	archiver        *rationaleArchiver
	copier          *rationaleCopier
	handovers       []*rationaleHandover
	redactedHeights sync.Map // from the index of a redacted entry to the numberRange of its blocks
}

func (s *rationaleServer) mayServe(peer int, request *pb.SegmentReadRequest) bool {
	isHot, isValidPart := request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_HOT, request.GetOffset() < maxCopiedParts
	if s.env.isDeparted() {
		return peer == s.env.findSuccessor(s.env.Self) && (isHot || isValidPart)
	}
	isAdjacent := peer == s.copier.peer || peer == (s.env.Self+1)%s.env.Log.Committee.GetSize()
	return isAdjacent && !isHot && isValidPart
}

// servePart fills in response, unless the part may not be stored yet. It reports the parts of a segment with votes on
// a redacted entry as absent.
func (s *rationaleServer) servePart(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	if s.env.isDeparted() {
		s.serveSuccessor(request, response, done)
		return
	}
	awaitsHandover := slices.ContainsFunc(s.handovers, (*rationaleHandover).isAwaited)
	number, set, redacted := request.GetNumber(), request.GetRationaleSet(), s.env.Store.GetRedactions().ListBundles()
	savedHeight, copiedCount := s.archiver.savedHeight, s.copier.nextNumber
	runRead(s.readers, func(r *Reader) (isRedacted bool, err error) {
		segment, err := r.findSegmentByNumber(number)
		if err != nil {
			return false, err
		}
		if set == pb.RationaleSet_RATIONALE_SET_COPIED && number >= copiedCount || set == pb.RationaleSet_RATIONALE_SET_RESTORED && awaitsHandover ||
			set == pb.RationaleSet_RATIONALE_SET_OWN && (savedHeight < segment.GetEndHeight() || s.isSpooled(number)) {
			return false, ErrUnavailable
		}
		return s.hasRedactedVotes(r, segment, redacted)
	}, func(isRedacted bool, err error) {
		if err != nil || isRedacted {
			response.IsPartAbsent = err == nil
			done()
			return
		}
		s.readPart(request, response, len(redacted), done)
	})
}

// readPart omits the data if a redaction has changed the number of redacted bundles from redactedCount.
func (s *rationaleServer) readPart(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, redactedCount int, done func()) {
	var packed []byte
	var err error
	key := formatRationaleKey(s.env.Log.ID, request.GetNumber(), int(request.GetOffset()), s.env.formatSetSuffix(request.GetRationaleSet()))
	s.env.Scheduler.RunJob(runloop.PoolArchive, func() { packed, err = s.env.Bucket.Get(key) }, func() {
		if response.IsPartAbsent = errors.Is(err, fs.ErrNotExist); err == nil && len(s.env.Store.GetRedactions().ListBundles()) == redactedCount {
			response.Data = packed
		}
		done()
	})
}

// isSpooled reports whether a part of the segment may await its upload.
func (s *rationaleServer) isSpooled(number uint64) bool {
	parts, err := listSpooledParts(s.env.Store.GetRationaleSpool())
	return err != nil || len(parts) > 0 && parts[0].segmentNumber <= number
}

func (s *rationaleServer) hasRedactedVotes(r *Reader, segment *pb.Segment, redacted []*pb.WithheldBundle) (bool, error) {
	for _, withheld := range redacted {
		index := withheld.GetBundle().GetEntryIndex()
		if index < segment.GetFirstIndex() {
			continue
		}
		heights, isCached := s.redactedHeights.Load(index)
		if !isCached {
			entry, err := r.GetEntry(index)
			if err != nil {
				return false, err
			}
			heights = getVoteHeights(entry)
			s.redactedHeights.Store(index, heights)
		}
		if !heights.(numberRange).intersect(numberRange{segment.GetFirstHeight(), segment.GetEndHeight()}).isEmpty() {
			return true, nil
		}
	}
	return false, nil
}

func getVoteHeights(entry *pb.Entry) numberRange {
	return numberRange{entry.GetDecision().GetFirstHeight(), entry.GetHeight() + 1}
}

package archive

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/net/hedge"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxCopiedParts and maxCopiedBytes bound what a lying peer can store per segment, because a copy is not verified.
const (
	maxCopiedParts = 64
	maxCopiedBytes = 4 * maxRationalePartBytes
)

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
}

// copyPosition is the progress within one segment.
type copyPosition struct {
	number                                        uint64
	sourceIndex, partNumber, partCount, byteCount int
}

// newRationaleCopiers returns one that copies the previous validator's rationales, and one that restores those of
// this validator's index from the next validator's copy. Each begins again if a membership change has replaced its peer.
func newRationaleCopiers(env *environment, fetcher *fetcher, progress *pb.ArchiveProgress) (copying, restoring *rationaleCopier) {
	validatorCount := env.Log.Committee.GetSize()
	copying = &rationaleCopier{
		env: env, fetcher: fetcher, peer: (env.Self + validatorCount - 1) % validatorCount,
		sources: []pb.RationaleSet{pb.RationaleSet_RATIONALE_SET_OWN, pb.RationaleSet_RATIONALE_SET_UNOWNED, pb.RationaleSet_RATIONALE_SET_RESTORED},
		target:  pb.RationaleSet_RATIONALE_SET_COPIED,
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

func (c *rationaleCopier) getPeerName() string { return c.env.Log.Validators[c.peer].GetName() }

func (c *rationaleCopier) copyNextPart() {
	catalog := c.env.getCatalog()
	firstNumber, _ := catalog.getFirstRetained()
	if c.nextNumber = max(c.nextNumber, firstNumber); c.isBusy || c.peer == c.env.Self || c.nextNumber >= catalog.getSealedCount() {
		return
	}
	if c.isBusy = true; c.position.number != c.nextNumber {
		c.position = copyPosition{number: c.nextNumber}
	}
	request := &pb.SegmentReadRequest{
		RequestId: c.fetcher.allocateRequestID(), Number: c.nextNumber, RationaleSet: c.sources[c.position.sourceIndex], Offset: uint64(c.position.partNumber),
	}
	var packed []byte
	c.fetcher.startQuery(request, &hedge.Request[*pb.SegmentReadResponse]{
		Sources: []int{c.peer}, MissingCount: 1,
		Verify: func(_ int, response *pb.SegmentReadResponse, report func(bool)) {
			packed = response.GetData()
			report(len(packed) > 0 && len(packed) <= 2*maxRationalePartBytes || len(packed) == 0 && response.GetIsPartAbsent())
		},
		Done: func(isAnswered bool) {
			if isAnswered && len(packed) > 0 {
				c.storePart(packed)
			} else {
				c.finishPart(0, isAnswered)
			}
		},
	})
}

func (c *rationaleCopier) storePart(packed []byte) {
	number, suffix := c.position.number, c.env.formatSetSuffix(c.target)
	var err error
	c.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if c.target == pb.RationaleSet_RATIONALE_SET_RESTORED {
			for _, ownSuffix := range []string{c.env.formatOwnSuffix(), ""} {
				var isStored bool
				if _, isStored, err = c.env.findRationalePart(number, 0, ownSuffix, packed); isStored || err != nil {
					return
				}
			}
		}
		var partNumber int
		partNumber, err = c.env.putRationalePart(number, 0, suffix, packed)
		if firstNumber, _ := c.env.getCatalog().getFirstRetained(); err == nil && number < firstNumber { // Retention has overtaken the upload.
			err = c.env.Bucket.Delete(formatRationaleKey(c.env.Log.ID, number, partNumber, suffix))
		}
	}, func() { c.finishPart(len(packed), err == nil) })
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
		position.partNumber, position.partCount, position.byteCount = position.partNumber+1, position.partCount+1, position.byteCount+byteCount
	}
	if position.partCount >= maxCopiedParts || position.byteCount >= maxCopiedBytes {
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
	redactedHeights sync.Map // from the index of a redacted entry to the numberRange of its blocks
}

// servePart fills in response, unless the part may not be stored yet. It reports the parts of a segment with votes on
// a redacted entry as absent.
func (s *rationaleServer) servePart(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	number, set, redacted := request.GetNumber(), request.GetRationaleSet(), s.env.Store.GetRedactions().ListBundles()
	savedHeight, copiedCount := s.archiver.savedHeight, s.copier.nextNumber
	runRead(s.readers, func(r *Reader) (isRedacted bool, err error) {
		segment, err := r.findSegmentByNumber(number)
		if err != nil {
			return false, err
		}
		if set == pb.RationaleSet_RATIONALE_SET_COPIED && number >= copiedCount ||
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
		var packed []byte
		key := formatRationaleKey(s.env.Log.ID, number, int(request.GetOffset()), s.env.formatSetSuffix(set))
		s.env.Scheduler.RunJob(runloop.PoolArchive, func() { packed, err = s.env.Bucket.Get(key) }, func() {
			if response.IsPartAbsent = errors.Is(err, fs.ErrNotExist); err == nil && len(s.env.Store.GetRedactions().ListBundles()) == len(redacted) {
				response.Data = packed
			}
			done()
		})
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
			heights = numberRange{entry.GetDecision().GetFirstHeight(), entry.GetHeight() + 1}
			s.redactedHeights.Store(index, heights)
		}
		if !heights.(numberRange).intersect(numberRange{segment.GetFirstHeight(), segment.GetEndHeight()}).isEmpty() {
			return true, nil
		}
	}
	return false, nil
}

package archive

import (
	"crypto/sha256"
	"errors"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A departed validator may be shut down or faulty. Service.IsComplete therefore waits for its rationales only while
// it has answered within handoverIdleTimeout, and at most for a total of handoverTimeout.
const (
	handoverIdleTimeout = fetchTimeout + 5*time.Second
	handoverTimeout     = time.Hour
)

var spooledSets = []pb.RationaleSet{pb.RationaleSet_RATIONALE_SET_SPOOLED}

// rationaleHandover copies the rationales of a departed validator, because the holders may lack shards of them:
// first those in its hot window, also of ballots whose block it never received, then those in its spool, and last
// those in its object store, whose failure may be the reason for its removal.
type rationaleHandover struct {
	env       *environment
	readers   *readerFactory
	fetcher   *fetcher
	dispersal *rationaleDispersal
	peer      int
	// heights holds the blocks whose rationales remain to be copied from the hot window.
	heights numberRange
	// lateHeights holds the blocks after the peer's highest that remain to be searched for its ballots.
	lateHeights numberRange
	late        lateBallots
	// hasTexts is set if the peer has announced a rationale at heights.first.
	hasTexts bool
	// position is the progress with the hot window, spooled that with the spool, and archived that with the object store.
	position, spooled, archived copyPosition
	// textOffset is the text_offset of the next request.
	textOffset uint64
	probe      partProbe

	isStarted, isBusy, isFinished, isOverdue bool
	// isInJob is set during this validator's own reads and uploads, which are no silence of the peer.
	isInJob bool
	// idleDeadline is handoverIdleTimeout after the peer's latest answer.
	idleDeadline time.Duration
	// awaitedTime is the total time, up to checkedAt, for which isAwaited was true.
	awaitedTime, checkedAt time.Duration
}

// copyPosition is the progress within one segment. setIndex and partNumber do not apply to the hot window.
type copyPosition struct {
	partCounter
	number, partNumber uint64
	setIndex           int
}

// findSuccessor returns the validator that takes over the rationales of a departed peer.
func (e *environment) findSuccessor(peer int) int {
	return mapCustodians(e.Log)[e.Log.ListPeers()[peer].GetName()]
}

// newRationaleHandovers returns one handover for each departed validator whose successor this validator is.
func newRationaleHandovers(readers *readerFactory, dispersal *rationaleDispersal, progress *pb.ArchiveProgress) (handovers []*rationaleHandover) {
	env, log := readers.env, readers.env.Log
	for peer := log.Committee.GetSize(); peer < len(log.ListPeers()); peer++ {
		if env.findSuccessor(peer) != env.Self || progress.GetFinishedHandoverEpoch() == log.GetEpoch() {
			continue
		}
		handovers = append(handovers, &rationaleHandover{
			env: env, readers: readers, fetcher: dispersal.fetcher, dispersal: dispersal, peer: peer, isOverdue: progress.GetAwaitedHandoverEpoch() == log.GetEpoch(),
			heights: env.getEarlierEpochHeights(),
		})
	}
	return handovers
}

func (e *environment) getEarlierEpochHeights() numberRange {
	proofs := e.Log.ListEpochProofs()
	return numberRange{1, proofs[len(proofs)-1].GetCertificate().GetHeader().GetCheckpoint().GetHeight() + 1}
}

// restartHandover ends h after its current step, and returns a handover that copies everything again.
func (h *rationaleHandover) restartHandover() *rationaleHandover {
	next := &rationaleHandover{
		env: h.env, readers: h.readers, fetcher: h.fetcher, dispersal: h.dispersal, peer: h.peer, isOverdue: h.isOverdue && !h.isFinished, heights: h.env.getEarlierEpochHeights(),
	}
	h.isFinished = true
	return next
}

func (h *rationaleHandover) isUnfinished() bool { return !h.isFinished }

func (h *rationaleHandover) isAwaited() bool { return !h.isFinished && !h.isOverdue }

func (h *rationaleHandover) getPeerName() string { return h.env.Log.ListPeers()[h.peer].GetName() }

func (h *rationaleHandover) extendIdleDeadline() {
	h.idleDeadline = h.env.Scheduler.GetElapsed() + handoverIdleTimeout
}

func (h *rationaleHandover) checkTimeouts() {
	now, wasAwaited := h.env.Scheduler.GetElapsed(), h.isAwaited()
	if wasAwaited && h.isStarted {
		h.awaitedTime += now - h.checkedAt
	}
	// This validator makes no request while it is paused or not caught up.
	if wasAwaited && (!h.isStarted || h.isInJob || now-h.checkedAt > fetchTimeout+2*retryDelay) {
		h.extendIdleDeadline()
	}
	h.isStarted, h.checkedAt = true, now
	if h.isOverdue = now >= h.idleDeadline || h.awaitedTime > handoverTimeout; h.isOverdue && wasAwaited {
		h.env.Logger.Warn("the handover no longer waits for the rationales of a departed validator", "validator", h.getPeerName())
	}
}

func (h *rationaleHandover) continueHandover() {
	h.checkTimeouts()
	switch catalog := h.env.getCatalog(); {
	case h.isBusy || h.isFinished:
	case !h.lateHeights.isEmpty() && h.lateHeights.first >= catalog.GetEnd().Height:
		h.extendIdleDeadline()
	case !h.lateHeights.isEmpty():
		h.copyLateTexts()
	case h.heights.isEmpty() && h.spooled.number < catalog.getSealedCount():
		h.copyArchivedPart(&h.spooled, spooledSets)
	case h.heights.isEmpty() && h.archived.number < catalog.getSealedCount():
		h.copyArchivedPart(&h.archived, custodySets)
	case h.heights.isEmpty():
		h.isFinished = true
	case !h.hasTexts:
		h.requestTexts(nil)
	case h.heights.first >= catalog.GetEnd().Height: // The peer is not the cause of this delay.
		h.extendIdleDeadline()
	default:
		h.isBusy, h.isInJob = true, true
		height := h.heights.first
		runRead(h.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByHeight(height) }, func(segment *pb.Segment, err error) {
			switch {
			case errors.Is(err, ErrPruned):
				h.heights.first, h.textOffset = height+1, 0
				h.resumeAfter(0)
			case err != nil:
				h.resumeAfter(retryDelay)
			default:
				h.requestTexts(segment)
			}
		})
	}
}

func (h *rationaleHandover) resumeAfter(delay time.Duration) {
	if h.isInJob {
		h.isInJob = false
		h.extendIdleDeadline()
	}
	h.env.Scheduler.RunAfter(delay, func() {
		h.isBusy = false
		h.continueHandover()
	})
}

// requestTexts copies the next part of segment. With a nil segment it only asks for the height of the next rationale.
func (h *rationaleHandover) requestTexts(segment *pb.Segment) {
	request := &pb.SegmentReadRequest{Number: segment.GetNumber(), RationaleSet: pb.RationaleSet_RATIONALE_SET_HOT, Offset: h.heights.first, EndHeight: segment.GetEndHeight()}
	h.copyPart(request, segment != nil, func(response *pb.SegmentReadResponse) {
		delay := checkPause
		if h.finishPart(segment, response); h.heights.first == request.GetOffset() && (segment != nil || !h.hasTexts) { // The peer may be faulty.
			delay = retryDelay
		}
		h.resumeAfter(delay)
	})
}

func (h *rationaleHandover) copyArchivedPart(position *copyPosition, sets []pb.RationaleSet) {
	if firstNumber, _ := h.env.getCatalog().getFirstRetained(); position.number < firstNumber {
		*position, h.textOffset = copyPosition{number: firstNumber}, 0
	}
	request := &pb.SegmentReadRequest{Number: position.number, RationaleSet: sets[position.setIndex], Offset: position.partNumber}
	h.copyPart(request, true, func(response *pb.SegmentReadResponse) {
		if h.textOffset = response.GetNextTextOffset(); h.textOffset == 0 {
			position.partNumber++
		}
		if len(response.GetData()) == 0 {
			position.setIndex, position.partNumber, h.textOffset = position.setIndex+1, 0, 0
		} else {
			position.addPart(uint64(len(response.GetData())))
		}
		if position.isFull() || position.setIndex == len(sets) {
			*position, h.textOffset = copyPosition{number: max(position.number+1, response.GetNextSegment())}, 0
		}
		h.resumeAfter(checkPause)
	})
}

// copyPart sends request, uploads the part in the answer if expectsPart is set, and runs next. A failure ends the step instead.
func (h *rationaleHandover) copyPart(request *pb.SegmentReadRequest, expectsPart bool, next func(*pb.SegmentReadResponse)) {
	h.isBusy = true
	request.RedactedCount, request.TextOffset = uint64(h.env.countRedactedBundles()), h.textOffset
	h.fetcher.queryPeer(h.peer, request, func(response *pb.SegmentReadResponse) {
		packed := response.GetData()
		if len(packed) > maxPackedPartBytes || len(packed) == 0 && !response.GetIsPartAbsent() {
			if response.GetIsAnswerPending() {
				h.extendIdleDeadline()
			}
			h.hasTexts = false // The lookup of their segment would extend idleDeadline.
			h.resumeAfter(retryDelay)
			return
		}
		h.extendIdleDeadline()
		h.isInJob = true
		var digest [sha256.Size]byte
		var err error
		h.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if expectsPart && len(packed) > 0 {
				digest, err = sha256.Sum256(packed), h.env.putRestoredPart(request.GetNumber(), packed)
			}
		}, func() {
			if err != nil {
				h.resumeAfter(retryDelay)
				return
			}
			if expectsPart && len(packed) > 0 {
				h.probe.addPart(request.GetNumber(), digest)
				h.dispersal.addSegment(request.GetNumber(), h.awaitedTime <= handoverTimeout)
			}
			next(response)
		})
	})
}

func (h *rationaleHandover) finishPart(segment *pb.Segment, response *pb.SegmentReadResponse) {
	if highest := response.GetHighestHeight(); response.GetNextHeight() == math.MaxUint64 && highest > 0 && highest < h.heights.end {
		h.lateHeights = numberRange{max(highest, orphanBlocks) - orphanBlocks + 1, min(highest+lateBallotBlocks, h.heights.end)}
	}
	h.heights.first, h.textOffset, h.hasTexts = max(h.heights.first, response.GetNextHeight()), response.GetNextTextOffset(), response.GetHasNextTexts()
	if segment != nil && h.countPart(segment, response) {
		h.heights.first, h.textOffset = max(h.heights.first, segment.GetEndHeight()), 0
	}
}

// countPart reports whether the parts from the hot window have reached the limits of segment.
func (h *rationaleHandover) countPart(segment *pb.Segment, response *pb.SegmentReadResponse) (isFull bool) {
	if h.position.number != segment.GetNumber() {
		h.position = copyPosition{number: segment.GetNumber()}
	}
	if len(response.GetData()) > 0 {
		h.position.addPart(uint64(len(response.GetData())))
	}
	return h.position.isFull()
}

package archive

import (
	"errors"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A departed validator may be shut down or faulty. Service.IsComplete therefore waits for its rationales only until
// it has been silent for handoverIdleTimeout, and at most for handoverTimeout.
const (
	handoverIdleTimeout = fetchTimeout + 5*time.Second
	handoverTimeout     = time.Hour
)

// rationaleHandover copies the rationales of a departed validator, because the holders may lack shards of them:
// first those in its hot window, and then those in its object store.
type rationaleHandover struct {
	env     *environment
	readers *readerFactory
	fetcher *fetcher
	peer    int
	// heights holds the blocks whose rationales remain to be copied from the hot window.
	heights numberRange
	// hasTexts is set if the peer has announced a rationale at heights.first.
	hasTexts bool
	// position is the progress with the hot window, and archived that with the object store.
	position, archived copyPosition

	isStarted, isBusy, isFinished, isOverdue bool
	// answeredAt is the time of the peer's latest answer.
	startedAt, answeredAt time.Duration
}

// copyPosition is the progress within one segment. setIndex and partNumber apply to the object store.
type copyPosition struct {
	partCounter
	number, partNumber uint64
	setIndex           int
}

// findSuccessor returns the validator that takes over the rationales of a departed peer.
func (e *environment) findSuccessor(peer int) int {
	return e.Log.GetSuccessorIndex(e.findPreviousIndex(peer))
}

func (e *environment) findPreviousIndex(peer int) int {
	index, _ := e.Log.FindEpoch(e.Log.GetEpoch() - 1).FindValidatorByName(e.Log.ListPeers()[peer].GetName())
	return index
}

// newRationaleHandovers returns one handover for each departed validator whose successor this validator is.
func newRationaleHandovers(readers *readerFactory, fetcher *fetcher, progress *pb.ArchiveProgress) (handovers []*rationaleHandover) {
	env, log := readers.env, readers.env.Log
	for peer := log.Committee.GetSize(); peer < len(log.ListPeers()); peer++ {
		if env.findSuccessor(peer) != env.Self || progress.GetFinishedHandoverEpoch() == log.GetEpoch() {
			continue
		}
		proofs := log.ListEpochProofs()
		handovers = append(handovers, &rationaleHandover{
			env: env, readers: readers, fetcher: fetcher, peer: peer, isOverdue: progress.GetAwaitedHandoverEpoch() == log.GetEpoch(),
			heights: numberRange{1, proofs[len(proofs)-1].GetCertificate().GetHeader().GetCheckpoint().GetHeight() + 1},
		})
	}
	return handovers
}

func (h *rationaleHandover) isUnfinished() bool { return !h.isFinished }

func (h *rationaleHandover) isAwaited() bool { return !h.isFinished && !h.isOverdue }

func (h *rationaleHandover) continueHandover() {
	now, catalog := h.env.Scheduler.GetElapsed(), h.env.getCatalog()
	if !h.isStarted {
		h.isStarted, h.startedAt, h.answeredAt = true, now, now
	}
	if h.isAwaited() && (now-h.answeredAt > handoverIdleTimeout || now-h.startedAt > handoverTimeout) {
		h.isOverdue = true
		h.env.Logger.Warn("the handover no longer waits for the rationales of a departed validator", "validator", h.env.Log.ListPeers()[h.peer].GetName())
	}
	switch {
	case h.isBusy || h.isFinished:
	case h.heights.isEmpty() && h.archived.number < catalog.getSealedCount():
		h.copyArchivedPart()
	case h.heights.isEmpty():
		h.isFinished = true
	case !h.hasTexts:
		h.requestTexts(nil)
	case h.heights.first >= catalog.GetEnd().Height: // The peer is not the cause of this delay.
		h.answeredAt = now
	default:
		h.isBusy = true
		height := h.heights.first
		runRead(h.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByHeight(height) }, func(segment *pb.Segment, err error) {
			switch h.answeredAt = h.env.Scheduler.GetElapsed(); {
			case errors.Is(err, ErrPruned):
				h.heights.first++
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
	h.env.Scheduler.RunAfter(delay, func() {
		h.isBusy = false
		h.continueHandover()
	})
}

// requestTexts copies the next part of segment. With a nil segment it only asks for the height of the next rationale.
func (h *rationaleHandover) requestTexts(segment *pb.Segment) {
	request := &pb.SegmentReadRequest{Number: segment.GetNumber(), RationaleSet: pb.RationaleSet_RATIONALE_SET_HOT, Offset: h.heights.first, EndHeight: segment.GetEndHeight()}
	request.RedactedCount = uint64(h.env.countRedactedBundles())
	h.copyPart(request, segment != nil, func(response *pb.SegmentReadResponse) {
		delay := checkPause
		if h.finishPart(segment, response); h.heights.first == request.GetOffset() && (segment != nil || !h.hasTexts) { // The peer is faulty.
			delay = retryDelay
		}
		h.resumeAfter(delay)
	})
}

func (h *rationaleHandover) copyArchivedPart() {
	position := &h.archived
	if firstNumber, _ := h.env.getCatalog().getFirstRetained(); position.number < firstNumber {
		*position = copyPosition{number: firstNumber}
	}
	request := &pb.SegmentReadRequest{Number: position.number, RationaleSet: custodySets[position.setIndex], Offset: position.partNumber}
	h.copyPart(request, true, func(response *pb.SegmentReadResponse) {
		if position.partNumber++; len(response.GetData()) == 0 {
			position.setIndex, position.partNumber = position.setIndex+1, 0
		} else {
			position.addPart(uint64(len(response.GetData())))
		}
		if position.isFull() || position.setIndex == len(custodySets) {
			*position = copyPosition{number: position.number + 1}
		}
		h.resumeAfter(checkPause)
	})
}

// copyPart sends request, uploads the part in the answer if expectsPart is set, and runs next. A failure ends the step instead.
func (h *rationaleHandover) copyPart(request *pb.SegmentReadRequest, expectsPart bool, next func(*pb.SegmentReadResponse)) {
	h.isBusy = true
	h.fetcher.queryPeer(h.peer, request, func(response *pb.SegmentReadResponse) {
		packed := response.GetData()
		if len(packed) > maxPackedPartBytes || len(packed) == 0 && !response.GetIsPartAbsent() {
			h.resumeAfter(retryDelay)
			return
		}
		h.answeredAt = h.env.Scheduler.GetElapsed()
		var err error
		h.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if expectsPart && len(packed) > 0 {
				err = h.env.putRestoredPart(request.GetNumber(), packed)
			}
		}, func() {
			if err != nil {
				h.resumeAfter(retryDelay)
			} else {
				next(response)
			}
		})
	})
}

func (h *rationaleHandover) finishPart(segment *pb.Segment, response *pb.SegmentReadResponse) {
	h.heights.first, h.hasTexts = max(h.heights.first, response.GetNextHeight()), response.GetHasNextTexts()
	if segment == nil || len(response.GetData()) == 0 {
		return
	}
	if h.position.number != segment.GetNumber() {
		h.position = copyPosition{number: segment.GetNumber()}
	}
	if h.position.addPart(uint64(len(response.GetData()))); h.position.isFull() {
		h.heights.first = max(h.heights.first, segment.GetEndHeight())
	}
}

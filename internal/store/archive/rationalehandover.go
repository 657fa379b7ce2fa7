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

// rationaleHandover copies the rationales of a departed validator of which no current validator has a copy: those in
// its hot window and, if the validator with the next index has departed too, those in its object store.
type rationaleHandover struct {
	env     *environment
	readers *readerFactory
	// copier has the departed validator as its peer. It runs only if needsBucket is set.
	copier      *rationaleCopier
	needsBucket bool
	// heights holds the blocks whose rationales remain to be copied from the hot window.
	heights numberRange
	// hasTexts is set if the peer has announced a rationale at heights.first.
	hasTexts bool
	// position counts the parts of the current segment.
	position copyPosition

	isStarted, isBusy, isFinished, isOverdue bool
	startedAt                                time.Duration
}

// findSuccessor returns the validator that takes over the rationales of a departed peer.
func (e *environment) findSuccessor(peer int) int {
	return e.findPreviousIndex(peer) % e.Log.Committee.GetSize()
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
		previous, proofs := log.FindEpoch(log.GetEpoch()-1).Validators, log.ListEpochProofs()
		_, isCopyKept := log.FindValidatorByName(previous[(env.findPreviousIndex(peer)+1)%len(previous)].GetName())
		handovers = append(handovers, &rationaleHandover{
			env: env, readers: readers, needsBucket: !isCopyKept, isOverdue: progress.GetAwaitedHandoverEpoch() == log.GetEpoch(),
			heights: numberRange{1, proofs[len(proofs)-1].GetCertificate().GetHeader().GetCheckpoint().GetHeight() + 1},
			copier:  &rationaleCopier{env: env, fetcher: fetcher, peer: peer, sources: authoredSets, target: pb.RationaleSet_RATIONALE_SET_RESTORED},
		})
	}
	return handovers
}

func (h *rationaleHandover) isUnfinished() bool { return !h.isFinished }

func (h *rationaleHandover) isAwaited() bool { return !h.isFinished && !h.isOverdue }

func (h *rationaleHandover) continueHandover() {
	now, catalog := h.env.Scheduler.GetElapsed(), h.env.getCatalog()
	if !h.isStarted {
		h.isStarted, h.startedAt, h.copier.answeredAt = true, now, now
	}
	if h.isAwaited() && (now-h.copier.answeredAt > handoverIdleTimeout || now-h.startedAt > handoverTimeout) {
		h.isOverdue = true
		h.env.Logger.Warn("the handover no longer waits for the rationales of a departed validator", "validator", h.copier.getPeerName())
	}
	switch {
	case h.isBusy || h.isFinished:
	case h.heights.isEmpty() && h.needsBucket && h.copier.nextNumber < catalog.getSealedCount():
		h.copier.copyNextPart()
	case h.heights.isEmpty():
		h.isFinished = true
	case !h.hasTexts:
		h.requestTexts(nil)
	case h.heights.first >= catalog.GetEnd().Height: // The peer is not the cause of this delay.
		h.copier.answeredAt = now
	default:
		h.isBusy = true
		height := h.heights.first
		runRead(h.readers, func(r *Reader) (*pb.Segment, error) { return r.findSegmentByHeight(height) }, func(segment *pb.Segment, err error) {
			switch h.copier.answeredAt = h.env.Scheduler.GetElapsed(); {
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
	h.isBusy = true
	request := &pb.SegmentReadRequest{RationaleSet: pb.RationaleSet_RATIONALE_SET_HOT, Offset: h.heights.first, EndHeight: segment.GetEndHeight()}
	h.copier.requestPart(request, func(response *pb.SegmentReadResponse) {
		if response == nil {
			h.resumeAfter(retryDelay)
			return
		}
		var err error
		h.env.Scheduler.RunJob(runloop.PoolArchive, func() {
			if segment != nil && len(response.GetData()) > 0 {
				err = h.env.putCopiedPart(segment.GetNumber(), h.copier.target, response.GetData())
			}
		}, func() {
			if err != nil {
				h.resumeAfter(retryDelay)
				return
			}
			delay := checkPause
			if h.finishPart(segment, response); h.heights.first == request.GetOffset() && (segment != nil || !h.hasTexts) { // The peer is faulty.
				delay = retryDelay
			}
			h.resumeAfter(delay)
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
	if h.position.addPart(len(response.GetData())); h.position.isFull() {
		h.heights.first = max(h.heights.first, segment.GetEndHeight())
	}
}

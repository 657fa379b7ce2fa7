package archive

import (
	"errors"
	"io/fs"
	"math"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxServedBlocks blocks are decoded for one request of a rationaleHandover.
const maxServedBlocks = 1024

func (e *environment) isDeparted() bool { return e.Self >= e.Log.Committee.GetSize() }

// serveSuccessor is servePart for a departed validator, which has no catalog.
func (s *rationaleServer) serveSuccessor(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	s.withheld.fetchRanges(request.GetRedactedCount(), func(withheld []numberRange, err error) {
		switch {
		case err != nil:
			response.IsAnswerPending = true
			done()
		case request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_HOT:
			s.env.Scheduler.RunJob(runloop.PoolDisk, func() {
				if err := s.readHotPart(request, withheld, response); err != nil {
					response.IsAnswerPending = s.env.Store.IsReindexing()
					s.env.Logger.Warn("rationales cannot be handed over", "height", request.GetOffset(), "error", err)
				}
			}, done)
		default:
			s.serveArchivedPart(request, withheld, response, done)
		}
	})
}

// serveArchivedPart serves a part from the spool or the object store. A malformed one counts as empty.
func (s *rationaleServer) serveArchivedPart(request *pb.SegmentReadRequest, withheld []numberRange, response *pb.SegmentReadResponse, done func()) {
	var packed []byte
	var err error
	part := &pb.RationaleList{}
	finish := func(withheldDigests map[string]bool, err error) {
		if err != nil {
			done()
			return
		}
		s.env.Scheduler.RunJob(runloop.PoolDisk, func() {
			fillArchivedPart(packed, part, request.GetTextOffset(), func(index uint64) bool { return isTextWithheld(part, index, withheld, withheldDigests) }, response)
		}, done)
	}
	pool, isSpooled := runloop.PoolArchive, request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_SPOOLED
	if isSpooled { // The object store may hang.
		pool = runloop.PoolDisk
	}
	s.env.Scheduler.RunJob(pool, func() {
		if isSpooled {
			packed, err = s.readSpooledPart(request, response)
		} else {
			packed, err = s.env.Bucket.Get(formatRationaleKey(s.env.Log.ID, request.GetNumber(), int(request.GetOffset()), s.env.formatSetSuffix(request.GetRationaleSet())))
		}
		if response.IsPartAbsent = errors.Is(err, fs.ErrNotExist); unpackMessage(packed, part) != nil {
			part.Reset()
		}
	}, func() {
		if len(withheld) > 0 && !hasAttemptHeights(part) {
			s.withheld.fetchDigests(request.GetNumber(), func(digests map[string]bool, err error) {
				response.IsAnswerPending = err != nil
				finish(digests, err)
			})
		} else {
			finish(nil, err)
		}
	})
}

// readSpooledPart also sets next_segment of response.
func (s *rationaleServer) readSpooledPart(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse) ([]byte, error) {
	spool := s.env.Store.GetRationaleSpool()
	parts, err := listSpooledParts(spool)
	if err != nil {
		return nil, err
	}
	var keys []string
	response.NextSegment = math.MaxUint64
	for _, part := range parts {
		if part.segmentNumber == request.GetNumber() {
			keys = append(keys, part.key)
		} else if part.segmentNumber > request.GetNumber() {
			response.NextSegment = min(response.NextSegment, part.segmentNumber)
		}
	}
	if request.GetOffset() >= uint64(len(keys)) {
		return nil, fs.ErrNotExist
	}
	return spool.Get(keys[request.GetOffset()])
}

// fillArchivedPart fills in response with the result of selectTexts. That can be an empty part, because an absent one would end the set.
func fillArchivedPart(packed []byte, part *pb.RationaleList, textOffset uint64, isWithheld func(index uint64) bool, response *pb.SegmentReadResponse) {
	if response.Data, response.NextTextOffset = selectTexts(packed, part, textOffset, isWithheld); response.Data == nil {
		response.Data = packRationales(nil)
	}
}

// readHotPart fills in response with a prefix of this validator's rationales in the requested blocks.
func (s *rationaleServer) readHotPart(request *pb.SegmentReadRequest, withheld []numberRange, response *pb.SegmentReadResponse) error {
	var part partBuilder
	response.HighestHeight = s.env.Store.GetHighestBlockHeight()
	height, lastHeight, textOffset := request.GetOffset(), response.HighestHeight, request.GetTextOffset()
	readDigests := s.readHotDigests
	if len(request.GetBallots()) > 0 {
		lastHeight = height
		readDigests = func(uint64) ([]rationaleDigest, uint64, error) {
			return s.decodeOwnBallots(request.GetBallots()), height + 1, nil
		}
	}
	for count := 0; count < maxServedBlocks && height <= lastHeight && !response.HasNextTexts; count++ {
		digests, nextHeight, err := readDigests(height)
		if err != nil {
			return err
		}
		// Parts end where those of the rationaleArchiver do, so that the successor stores each only once.
		isBeyondPart := height >= request.GetEndHeight() || part.textBytes >= maxRationalePartBytes
		for ; textOffset < uint64(len(digests)); textOffset++ {
			texts, attemptHeights, err := s.env.readRationales(digests[textOffset:][:1])
			if err != nil {
				return err
			}
			if len(texts) == 0 || containsNumber(withheld, attemptHeights[0]) {
				continue
			}
			if response.HasNextTexts = isBeyondPart || !part.addText(texts[0], attemptHeights...); response.HasNextTexts {
				break
			}
		}
		if !response.HasNextTexts {
			height, textOffset = nextHeight, 0
		}
	}
	if response.NextHeight, response.NextTextOffset = height, textOffset; height > lastHeight {
		response.NextHeight = math.MaxUint64
	}
	if response.IsPartAbsent = len(part.texts) == 0; !response.IsPartAbsent {
		response.Data = part.packTexts()
	}
	return nil
}

// readHotDigests returns this validator's digests in the blocks at height, and the next height that may have a block.
// A departed validator executes no block, so after a restart those since its last snapshot remain unfinalized.
func (s *rationaleServer) readHotDigests(height uint64) (digests []rationaleDigest, nextHeight uint64, err error) {
	store := s.env.Store
	if block, err := store.GetBlock(height); err == nil {
		return decodeRationaleDigests(s.env, block), height + 1, nil
	} else if !isAbsentFromStore(err) {
		return nil, 0, err
	}
	blocks, nextUnfinalizedHeight, err := store.GetUnfinalizedBlocks(height)
	if err != nil {
		return nil, 0, err
	}
	for _, block := range blocks {
		digests = append(digests, decodeRationaleDigests(s.env, block)...)
	}
	nextHeight, err = store.SkipMissingBlocks(height + 1)
	return digests, min(nextHeight, nextUnfinalizedHeight), err
}

// decodeOwnBallots ends at a ballot that this validator did not sign in its last epoch.
// With a forged one, the successor could attribute a withheld text to another attempt.
func (s *rationaleServer) decodeOwnBallots(ballots []*pb.SignedBallot) (digests []rationaleDigest) {
	name := s.env.Log.ListPeers()[s.env.Self].GetName()
	for log := s.env.Log; log != nil; log = s.env.Log.FindEpoch(log.GetEpoch() - 1) {
		validator, isMember := log.FindValidatorByName(name)
		if !isMember {
			continue
		}
		var reader ballot.Reader
		for _, signed := range ballots {
			body, err := ballot.Verify(log.Committee, signed)
			if err != nil || body.GetValidator() != uint32(validator) {
				break
			}
			digests = appendRationaleDigests(digests, &reader, body)
		}
		break
	}
	return digests
}

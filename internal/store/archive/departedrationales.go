package archive

import (
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxServedBlocks blocks are decoded for one request of a rationaleHandover.
const maxServedBlocks = 1024

func (e *environment) isDeparted() bool { return e.Self >= e.Log.Committee.GetSize() }

// serveSuccessor is servePart for a departed validator, which has no catalog. It applies the redactions up to its departure.
func (s *rationaleServer) serveSuccessor(request *pb.SegmentReadRequest, response *pb.SegmentReadResponse, done func()) {
	if request.GetRationaleSet() == pb.RationaleSet_RATIONALE_SET_HOT {
		s.env.Scheduler.RunJob(runloop.PoolDisk, func() {
			if err := s.readHotPart(numberRange{request.GetOffset(), request.GetEndHeight()}, request.GetRedactedCount(), response); err != nil {
				s.env.Logger.Warn("rationales cannot be handed over", "height", request.GetOffset(), "error", err)
			}
		}, done)
		return
	}
	// The votes on an entry are in its segment or in any earlier one.
	mayHaveVotes := func(withheld *pb.WithheldBundle) bool {
		return withheld.GetEnd().GetSegmentNumber() >= request.GetNumber()
	}
	if response.IsPartAbsent = slices.ContainsFunc(s.env.Store.GetRedactions().ListBundles(), mayHaveVotes); response.IsPartAbsent {
		done()
		return
	}
	key := formatRationaleKey(s.env.Log.ID, request.GetNumber(), int(request.GetOffset()), s.env.formatSetSuffix(request.GetRationaleSet()))
	s.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		packed, err := s.env.Bucket.Get(key)
		if response.IsPartAbsent = errors.Is(err, fs.ErrNotExist); err == nil {
			s.fillArchivedPart(packed, response)
		}
	}, done)
}

// fillArchivedPart omits the votes on a redacted entry that were ordered after its segment.
func (s *rationaleServer) fillArchivedPart(packed []byte, response *pb.SegmentReadResponse) {
	withheldHeights, err := s.listWithheldHeights()
	if err != nil {
		s.env.Logger.Warn("rationales cannot be handed over", "error", err)
		return
	}
	if response.Data = removeRedactedTexts(packed, nil, withheldHeights); response.Data == nil {
		response.Data = packRationales(nil) // An absent part would end the set.
	}
	response.Data = s.truncatePart(response.Data)
}

// truncatePart omits the texts beyond maxPackedPartBytes, because the successor would refuse the part and never request the next.
func (s *rationaleServer) truncatePart(packed []byte) []byte {
	if len(packed) <= maxPackedPartBytes {
		return packed
	}
	s.env.Logger.Warn("a part of the rationales exceeds the limit, so its last texts are not handed over", "bytes", len(packed), "limit", maxPackedPartBytes)
	var part pb.RationaleList
	if unpackMessage(packed, &part) != nil {
		return packRationales(nil)
	}
	textCount := countFittingTexts(part.Texts)
	return packRationales(part.Texts[:textCount], part.AttemptHeights[:min(textCount, len(part.AttemptHeights))]...)
}

// readHotPart fills in response with this validator's rationales in a prefix of the blocks in heights.
// redactedCount is the successor's number of redacted bundles.
func (s *rationaleServer) readHotPart(heights numberRange, redactedCount uint64, response *pb.SegmentReadResponse) error {
	withheldHeights, err := s.listWithheldHeights()
	if err != nil {
		return err
	}
	var part [][]byte
	var partHeights []uint64
	store, height, partBytes := s.env.Store, heights.first, 0
	for count := 0; count < maxServedBlocks && height <= store.GetHighestBlockHeight(); count++ {
		digests, nextHeight, err := s.readHotDigests(height, redactedCount)
		if err != nil {
			return err
		}
		texts, attemptHeights, err := s.env.readRationales(slices.DeleteFunc(digests, func(digest rationaleDigest) bool {
			return containsNumber(withheldHeights, digest.attemptHeight)
		}))
		if err != nil {
			return err
		}
		isFull := partBytes >= maxRationalePartBytes || len(part) > 0 && countFittingTexts(append(part, texts...)) < len(part)+len(texts)
		if response.HasNextTexts = len(texts) > 0 && (height >= heights.end || isFull); response.HasNextTexts {
			break
		}
		for _, text := range texts {
			part, partBytes = append(part, text), partBytes+len(text)
		}
		height, partHeights = nextHeight, append(partHeights, attemptHeights...)
	}
	if response.NextHeight = height; height > store.GetHighestBlockHeight() {
		response.NextHeight = math.MaxUint64
	}
	if response.IsPartAbsent = len(part) == 0; !response.IsPartAbsent {
		response.Data = s.truncatePart(packRationales(part, partHeights...))
	}
	return nil
}

// readHotDigests returns this validator's digests in the blocks at height, and the next height that may have a block.
// A departed validator executes no block, so after a restart those since its last snapshot remain unfinalized.
func (s *rationaleServer) readHotDigests(height, redactedCount uint64) (digests []rationaleDigest, nextHeight uint64, err error) {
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
	if len(digests) > 0 && redactedCount > uint64(s.env.countRedactedBundles()) {
		s.env.Logger.Warn("this validator has missed a redaction, so its rationales since the last snapshot are not handed over", "height", height)
		return nil, math.MaxUint64, nil
	}
	nextHeight, err = store.SkipMissingBlocks(height + 1)
	return digests, min(nextHeight, nextUnfinalizedHeight), err
}

// listWithheldHeights returns ranges that contain each block with an attempt of a redacted entry.
func (s *rationaleServer) listWithheldHeights() (withheld []numberRange, err error) {
	reader, firstHotIndex := s.readers.newReader(), s.env.Store.GetWindowUsage().FirstIndex
	for _, redacted := range s.env.Store.GetRedactions().ListBundles() {
		index := redacted.GetBundle().GetEntryIndex()
		var entry *pb.Entry
		// A later entry bounds the height of one that the store has deleted, or has never fetched.
		for _, minIndex := range []uint64{0, firstHotIndex, s.env.Store.GetFirstRequiredIndex()} {
			if entry, err = reader.GetEntry(max(index, minIndex)); err == nil {
				break
			}
		}
		if err != nil {
			return nil, err
		}
		heights := getVoteHeights(entry)
		if entry.GetIndex() != index {
			heights.first = 0
		}
		withheld = append(withheld, heights)
	}
	return withheld, nil
}

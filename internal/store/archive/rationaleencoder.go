package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// encodeSegment passes done the shards of this validator's parts of segment number, by part and shard index.
func (s *rationaleServer) encodeSegment(number uint64, redacted []*pb.WithheldBundle, done func([][]*pb.RationaleShard, error)) {
	var segment *pb.Segment
	savedHeight := s.archiver.savedHeight
	runRead(s.readers, func(r *Reader) (ranges []redactedVotes, err error) {
		if segment, ranges, err = r.findRedactedHeights(number, redacted); err == nil && (savedHeight < segment.GetEndHeight() || s.isSpooled(number)) {
			err = ErrUnavailable
		}
		return ranges, err
	}, func(ranges []redactedVotes, err error) {
		if err != nil {
			done(nil, err)
		} else {
			s.encodeUnredacted(number, ranges, redacted, nil, done)
		}
	})
}

var errNeedsDigests = errors.New("a part without attempt_heights needs the digests of the redacted votes")

// encodeUnredacted reads the blocks of segment number only if digests is nil and a part needs it.
func (s *rationaleServer) encodeUnredacted(number uint64, ranges []redactedVotes, redacted []*pb.WithheldBundle, digests map[string]bool, done func([][]*pb.RationaleShard, error)) {
	var parts [][]*pb.RationaleShard
	var err error
	s.env.Scheduler.RunJob(runloop.PoolArchive, func() { parts, err = s.encodeParts(number, ranges, digests) }, func() {
		if !errors.Is(err, errNeedsDigests) {
			done(parts, err)
			return
		}
		s.loadRedactedDigests(number, redacted, func(digests map[string]bool, err error) {
			if err != nil {
				done(nil, err)
			} else {
				s.encodeUnredacted(number, ranges, redacted, digests, done)
			}
		})
	})
}

// loadRedactedDigests is collectRedactedDigests with a cache.
func (s *rationaleServer) loadRedactedDigests(number uint64, redacted []*pb.WithheldBundle, done func(map[string]bool, error)) {
	key := encodedSegmentKey{number: number, redactedCount: len(redacted)}
	runRead(s.readers, func(r *Reader) (map[string]bool, error) {
		if digests, isCached := s.redactedDigests.Get(key); isCached {
			return digests, nil
		}
		segment, ranges, err := r.findRedactedHeights(number, redacted)
		if err != nil || len(ranges) == 0 {
			return map[string]bool{}, err
		}
		digests, err := r.collectRedactedDigests(segment, ranges)
		if err == nil {
			s.redactedDigests.Add(key, digests)
		}
		return digests, err
	}, done)
}

// isSpooled reports whether a part of the segment may await its upload.
func (s *rationaleServer) isSpooled(number uint64) bool {
	parts, err := listSpooledParts(s.env.Store.GetRationaleSpool())
	return err != nil || len(parts) > 0 && parts[0].segmentNumber <= number
}

// visitParts passes visit each well-formed part of segment number in this validator's custody, and counts all.
func (e *environment) visitParts(number uint64, visit func(packed []byte, part *pb.RationaleList) error) (storedCount int, err error) {
	for _, set := range custodySets {
		for partNumber := 0; ; partNumber++ {
			packed, err := e.Bucket.Get(formatRationaleKey(e.Log.ID, number, partNumber, e.formatSetSuffix(set)))
			if errors.Is(err, fs.ErrNotExist) {
				break
			}
			if part := new(pb.RationaleList); err == nil && unpackMessage(packed, part) == nil {
				err = visit(packed, part)
			}
			if storedCount++; err != nil {
				return 0, err
			}
		}
	}
	return storedCount, nil
}

// encodeParts returns the shards of the distinct parts in this validator's custody, without the votes in ranges.
// redactedDigests is nil or the result of collectRedactedDigests.
func (s *rationaleServer) encodeParts(number uint64, ranges []redactedVotes, redactedDigests map[string]bool) (parts [][]*pb.RationaleShard, err error) {
	coder, err := s.env.getCommitteeCoder(s.env.Log.Committee.GetSize())
	if err != nil {
		return nil, err
	}
	var counter partCounter
	appendPart := func(packed []byte, allowsDuplicate bool) {
		encoding, shards := coder.Encode(packed)
		if !allowsDuplicate && containsEncoding(parts, encoding) {
			return
		}
		var part []*pb.RationaleShard
		firstAttemptHeight := findFirstAttemptHeight(packed)
		for _, shard := range shards {
			part = append(part, &pb.RationaleShard{Encoding: encoding, Shard: shard, FirstAttemptHeight: firstAttemptHeight, ShardCount: uint32(len(shards))})
		}
		parts = append(parts, part)
		counter.addPart(encoding.GetPackedSize())
	}
	firstAttemptHeight := uint64(math.MaxUint64)
	storedCount, err := s.env.visitParts(number, func(stored []byte, part *pb.RationaleList) error {
		if len(ranges) > 0 && redactedDigests == nil && !hasAttemptHeights(part) {
			return errNeedsDigests
		}
		firstAttemptHeight = min(firstAttemptHeight, getFirstAttemptHeight(part))
		for _, packed := range splitUnredacted(stored, part, ranges, redactedDigests) {
			if counter.isFull() {
				s.env.Logger.Warn("a part of the rationales exceeds the limits, so peers hold no shard of it", "segment", number, "bytes", len(packed))
			} else {
				appendPart(packed, false)
			}
		}
		return nil
	})
	redactionsEnd := getRedactionsEnd(ranges, firstAttemptHeight)
	// A holder deletes a shard that predates a redaction only when it receives another for the same page.
	for redactionsEnd > 0 && len(parts) < storedCount && !counter.isFull() {
		appendPart(packRationales(nil), true)
	}
	for _, shard := range slices.Concat(parts...) {
		shard.RedactionsEndIndex = redactionsEnd
	}
	return parts, err
}

func containsEncoding(parts [][]*pb.RationaleShard, encoding *pb.Encoding) bool {
	return slices.ContainsFunc(parts, func(part []*pb.RationaleShard) bool {
		return bytes.Equal(part[0].GetEncoding().GetShardRoot(), encoding.GetShardRoot())
	})
}

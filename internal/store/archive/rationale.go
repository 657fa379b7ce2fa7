package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxCachedDigests exceeds the votes of one validator in a few segments.
const maxCachedDigests = 4 * maxSegmentEntries

// rationaleDigest identifies the text of a vote on an attempt at attemptHeight.
type rationaleDigest struct {
	signing.Digest
	attemptHeight uint64
}

// decodeRationaleDigests returns the digests in this validator's ballots.
func decodeRationaleDigests(env *environment, block *pb.Block) []rationaleDigest {
	_, digests := findRationaleBallots(env, block, env.Self)
	return digests
}

// findRationaleBallots returns the ballots of peer that have a rationale, and their digests. It skips what is malformed, as the ledger does.
func findRationaleBallots(env *environment, block *pb.Block, peer int) (found []*pb.SignedBallot, digests []rationaleDigest) {
	validator, isMember := env.Log.FindEpoch(block.GetHeader().GetEpoch()).FindValidatorByName(env.Log.ListPeers()[peer].GetName())
	if !isMember {
		return nil, nil
	}
	var reader ballot.Reader
	ballots, _ := ballot.DecodePayload(block.GetPayload())
	for _, signed := range ballots {
		if ballot.PeekValidator(signed) != uint32(validator) {
			continue
		}
		earlierCount := len(digests)
		if body, err := ballot.Decode(signed); err == nil {
			digests = appendRationaleDigests(digests, &reader, body)
		}
		if len(digests) > earlierCount {
			found = append(found, signed)
		}
	}
	return found, digests
}

func appendRationaleDigests(digests []rationaleDigest, reader *ballot.Reader, body *pb.Ballot) []rationaleDigest {
	records, _ := reader.Read(body.GetStatements())
	for index := range records {
		if digest := reader.GetRationaleDigest(&records[index]); len(digest) == sha256.Size {
			digests = append(digests, rationaleDigest{signing.Digest(digest), records[index].Position.Height})
		}
	}
	return digests
}

// rationaleSource holds the digests in this validator's ballots of the latest executed blocks, so that the rationaleArchiver
// need not decompress those blocks again. It is safe for concurrent use.
type rationaleSource struct {
	env     *environment
	mutex   sync.Mutex
	reader  ballot.Reader
	heights numberRange
	// blocks has the blocks in heights that have a digest, in ascending order.
	blocks      []blockRationales
	digestCount int
}

type blockRationales struct {
	height  uint64
	digests []rationaleDigest
}

func (c *rationaleSource) cacheDigests(height uint64, batch *ledger.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height != c.heights.end || c.digestCount >= maxCachedDigests {
		c.heights.first, c.blocks, c.digestCount = height, nil, 0
	}
	var digests []rationaleDigest
	for _, included := range batch.Ballots {
		if included.Ballot.GetValidator() == uint32(c.env.Self) {
			digests = appendRationaleDigests(digests, &c.reader, included.Ballot)
		}
	}
	if c.heights.end = height + 1; len(digests) > 0 {
		c.blocks, c.digestCount = append(c.blocks, blockRationales{height, digests}), c.digestCount+len(digests)
	}
}

// findDigests also drops the blocks below height.
func (c *rationaleSource) findDigests(height uint64) (digests []rationaleDigest, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.heights.contains(height) {
		return nil, false
	}
	for c.heights.first = height; len(c.blocks) > 0 && c.blocks[0].height < height; {
		c.blocks, c.digestCount = c.blocks[1:], c.digestCount-len(c.blocks[0].digests)
	}
	if len(c.blocks) > 0 && c.blocks[0].height == height {
		return c.blocks[0].digests, true
	}
	return nil, true
}

func packRationales(texts [][]byte, attemptHeights ...uint64) []byte {
	return new(packer).packMessage(&pb.RationaleList{Version: signing.FormatVersion, Texts: texts, AttemptHeights: attemptHeights})
}

// putRationales stores packed as the first part of a segment, from partNumber on, that is absent or equal. It returns that number.
func (e *environment) putRationales(segmentNumber uint64, partNumber int, packed []byte) (int, error) {
	return e.putRationalePart(segmentNumber, partNumber, e.formatOwnSuffix(), packed)
}

// putRationalePart keeps the earlier parts, because they may hold texts that the disk has since lost.
func (e *environment) putRationalePart(segmentNumber uint64, firstPartNumber int, suffix string, packed []byte) (int, error) {
	partNumber, isStored, err := e.findRationalePart(segmentNumber, firstPartNumber, suffix, packed)
	if err == nil && !isStored {
		err = e.uploadRationalePart(segmentNumber, partNumber, suffix, packed)
	}
	return partNumber, err
}

func (e *environment) uploadRationalePart(segmentNumber uint64, partNumber int, suffix string, packed []byte) error {
	defer e.partWriteCount.Add(1)
	key := formatRationaleKey(e.Log.ID, segmentNumber, partNumber, suffix)
	return e.uploadIfRetained(segmentNumber, func() error { return e.Bucket.Put(key, packed) })
}

// findRationalePart returns the first part, from firstPartNumber on, that is absent or equal to packed.
func (e *environment) findRationalePart(segmentNumber uint64, firstPartNumber int, suffix string, packed []byte) (partNumber int, isStored bool, err error) {
	return e.findMatchingPart(segmentNumber, firstPartNumber, suffix, func(stored []byte) bool { return bytes.Equal(stored, packed) })
}

func (e *environment) findMatchingPart(segmentNumber uint64, firstPartNumber int, suffix string, isMatch func(stored []byte) bool) (partNumber int, isStored bool, err error) {
	for partNumber = firstPartNumber; ; partNumber++ {
		stored, err := e.Bucket.Get(formatRationaleKey(e.Log.ID, segmentNumber, partNumber, suffix))
		if errors.Is(err, fs.ErrNotExist) {
			return partNumber, false, nil
		}
		if err != nil || isMatch(stored) {
			return partNumber, err == nil, err
		}
	}
}

// custodySets hold the rationales of a validator and of its predecessors.
var custodySets = []pb.RationaleSet{pb.RationaleSet_RATIONALE_SET_OWN, pb.RationaleSet_RATIONALE_SET_UNOWNED, pb.RationaleSet_RATIONALE_SET_RESTORED}

func (e *environment) formatSetSuffix(set pb.RationaleSet) string {
	switch set {
	case pb.RationaleSet_RATIONALE_SET_UNOWNED:
		return ""
	case pb.RationaleSet_RATIONALE_SET_RESTORED:
		return e.formatOwnSuffix() + "-restored"
	default:
		return e.formatOwnSuffix()
	}
}

// putRestoredPart adds a part of segment number to RATIONALE_SET_RESTORED, unless one of custodySets has it.
func (e *environment) putRestoredPart(number uint64, packed []byte) error {
	for _, ownSuffix := range []string{e.formatOwnSuffix(), ""} {
		if _, isStored, err := e.findRationalePart(number, 0, ownSuffix, packed); isStored || err != nil {
			return err
		}
	}
	e.restoredSetMutex.Lock()
	defer e.restoredSetMutex.Unlock()
	_, err := e.putRationalePart(number, 0, e.formatSetSuffix(pb.RationaleSet_RATIONALE_SET_RESTORED), packed)
	return err
}

// ListRationaleSegments returns the numbers of the sealed segments that can hold the rationales of an entry.
func (r *Reader) ListRationaleSegments(index uint64) (numbers []uint64, err error) {
	entry, err := r.GetEntry(index)
	if err != nil || entry.GetDecision() == nil {
		return nil, err
	}
	return r.listSegmentsByHeights(getVoteHeights(entry))
}

// listSegmentsByHeights returns the numbers of the sealed segments with a block in heights.
func (r *Reader) listSegmentsByHeights(heights numberRange) (numbers []uint64, err error) {
	for height := heights.first; height < min(heights.end, r.catalog.GetEnd().Height); {
		segment, err := r.findSegmentByHeight(height)
		if err != nil {
			return nil, err
		}
		numbers, height = append(numbers, segment.GetNumber()), segment.GetEndHeight()
	}
	return numbers, nil
}

// listOwnerSuffixes includes this validator's predecessors, whose objects an operator may have copied to its bucket.
func (s *Service) listOwnerSuffixes() []string {
	suffixes := []string{s.env.formatOwnSuffix(), "", s.env.formatSetSuffix(pb.RationaleSet_RATIONALE_SET_RESTORED)}
	for log := s.env.Log; log != nil; log = s.env.Log.FindEpoch(log.GetEpoch() - 1) {
		for index, validator := range log.Validators {
			if slices.Contains(s.server.ownIndexes, index) && !slices.Contains(suffixes, formatOwnerSuffix(validator)) {
				suffixes = append(suffixes, formatOwnerSuffix(validator))
			}
		}
	}
	return suffixes
}

// FindRationale searches this validator's spool and object store, in the order in which a text moves.
// It blocks, and is safe for concurrent use.
func (s *Service) FindRationale(segmentNumbers []uint64, digest signing.Digest) ([]byte, error) {
	spool := s.env.Store.GetRationaleSpool()
	spooled, firstErr := listSpooledParts(spool)
	searchPart := func(bucket Bucket, key string) (text []byte, isStored bool) {
		packed, readErr := bucket.Get(key)
		var part pb.RationaleList
		if err := cmp.Or(readErr, unpackMessage(packed, &part)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			firstErr = cmp.Or(firstErr, fmt.Errorf("read the rationales in %s: %w", key, err))
		}
		for _, text := range part.GetTexts() {
			if sha256.Sum256(text) == digest {
				return text, true
			}
		}
		return nil, readErr == nil
	}
	for _, part := range spooled {
		if slices.Contains(segmentNumbers, part.segmentNumber) {
			if text, _ := searchPart(spool, part.key); text != nil {
				return text, nil
			}
		}
	}
	for _, number := range segmentNumbers {
		for _, ownerSuffix := range s.listOwnerSuffixes() {
			for partNumber, isStored := 0, true; isStored; partNumber++ {
				var text []byte
				if text, isStored = searchPart(s.env.Bucket, formatRationaleKey(s.env.Log.ID, number, partNumber, ownerSuffix)); text != nil {
					return text, nil
				}
			}
		}
	}
	return nil, cmp.Or(firstErr, storage.ErrNotFound)
}

package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxRationalePartBytes    = 4 << 20
	maxCachedRationaleBlocks = 1024
)

// rationaleBuffer collects the texts behind this validator's votes in the blocks of one segment.
// No other validator has them, so they go to the object store without erasure coding.
type rationaleBuffer struct {
	texts      [][]byte
	size       int
	partNumber int
}

func (r *rationaleBuffer) isFull() bool { return r.size >= maxRationalePartBytes }

func (r *rationaleBuffer) addBlock(source *rationaleSource, block *pb.Block) error {
	var texts [][]byte
	digests, isCached := source.findDigests(block.GetHeader().GetHeight())
	if !isCached {
		digests = decodeRationaleDigests(source.env, block)
	}
	for _, digest := range digests {
		text, err := source.env.Store.GetRationale(digest)
		if err == nil {
			texts = append(texts, text)
		} else if !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
	}
	for _, text := range texts {
		r.texts, r.size = append(r.texts, text), r.size+len(text)
	}
	return nil
}

// decodeRationaleDigests skips what is malformed, as the ledger does.
func decodeRationaleDigests(env *environment, block *pb.Block) (digests []signing.Digest) {
	validator, isMember := env.Log.FindEpoch(block.GetHeader().GetEpoch()).FindValidatorByName(env.Log.Validators[env.Self].GetName())
	if !isMember {
		return nil
	}
	var reader ballot.Reader
	ballots, _ := ballot.DecodePayload(block.GetPayload())
	for _, signed := range ballots {
		if ballot.PeekValidator(signed) != uint32(validator) {
			continue
		}
		if body, err := ballot.Decode(signed); err == nil {
			digests = appendRationaleDigests(digests, &reader, body)
		}
	}
	return digests
}

func appendRationaleDigests(digests []signing.Digest, reader *ballot.Reader, body *pb.Ballot) []signing.Digest {
	records, _ := reader.Read(body.GetStatements())
	for index := range records {
		if digest := reader.GetRationaleDigest(&records[index]); len(digest) == sha256.Size {
			digests = append(digests, signing.Digest(digest))
		}
	}
	return digests
}

// rationaleSource holds the digests in this validator's ballots of the latest executed blocks, so that the builder need
// not decompress those blocks again. It is safe for concurrent use.
type rationaleSource struct {
	env     *environment
	mutex   sync.Mutex
	reader  ballot.Reader
	heights numberRange
	// blocks has the blocks in heights that have a digest, in ascending order.
	blocks []blockRationales
}

type blockRationales struct {
	height  uint64
	digests []signing.Digest
}

func (c *rationaleSource) cacheDigests(height uint64, batch *ledger.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height != c.heights.end || len(c.blocks) >= maxCachedRationaleBlocks {
		c.heights.first, c.blocks = height, nil
	}
	var digests []signing.Digest
	for _, included := range batch.Ballots {
		if included.Ballot.GetValidator() == uint32(c.env.Self) {
			digests = appendRationaleDigests(digests, &c.reader, included.Ballot)
		}
	}
	if c.heights.end = height + 1; len(digests) > 0 {
		c.blocks = append(c.blocks, blockRationales{height, digests})
	}
}

// findDigests also drops the blocks below height.
func (c *rationaleSource) findDigests(height uint64) (digests []signing.Digest, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.heights.contains(height) {
		return nil, false
	}
	for c.heights.first = height; len(c.blocks) > 0 && c.blocks[0].height < height; {
		c.blocks = c.blocks[1:]
	}
	if len(c.blocks) > 0 && c.blocks[0].height == height {
		return c.blocks[0].digests, true
	}
	return nil, true
}

// upload stores the buffered texts, if there are any, as the next part of the segment.
func (r *rationaleBuffer) upload(env *environment, segmentNumber uint64) error {
	if len(r.texts) == 0 {
		return nil
	}
	packed := new(packer).packMessage(&pb.RationaleList{Version: signing.FormatVersion, Texts: r.texts})
	for ; ; r.partNumber++ {
		key := formatRationaleKey(env.Log.ID, segmentNumber, r.partNumber)
		stored, err := env.Bucket.Get(key)
		if errors.Is(err, fs.ErrNotExist) {
			stored, err = packed, env.Bucket.Put(key, packed)
		}
		if err != nil {
			return err
		}
		// A part of an earlier build stays, because it may hold texts that the disk has since lost.
		if bytes.Equal(stored, packed) {
			*r = rationaleBuffer{partNumber: r.partNumber + 1}
			return nil
		}
	}
}

// ListRationaleSegments returns the numbers of the sealed segments that can hold the rationales of an entry.
func (r *Reader) ListRationaleSegments(index uint64) (numbers []uint64, err error) {
	entry, err := r.GetEntry(index)
	if err != nil || entry.GetDecision() == nil {
		return nil, err
	}
	endHeight := min(entry.GetHeight()+1, r.catalog.GetEnd().Height)
	for height := entry.GetDecision().GetFirstHeight(); height < endHeight; {
		segment, err := r.findSegmentByHeight(height)
		if err != nil {
			return nil, err
		}
		numbers, height = append(numbers, segment.GetNumber()), segment.GetEndHeight()
	}
	return numbers, nil
}

// FindRationale searches this validator's object store. It blocks, and is safe for concurrent use.
func (s *Service) FindRationale(segmentNumbers []uint64, digest signing.Digest) ([]byte, error) {
	for _, number := range segmentNumbers {
		for partNumber := 0; ; partNumber++ {
			packed, err := s.env.Bucket.Get(formatRationaleKey(s.env.Log.ID, number, partNumber))
			if errors.Is(err, fs.ErrNotExist) {
				break
			}
			var part pb.RationaleList
			if err == nil {
				err = unpackMessage(packed, &part)
			}
			if err != nil {
				return nil, fmt.Errorf("read part %d of the rationales of segment %d: %w", partNumber, number, err)
			}
			for _, text := range part.GetTexts() {
				if sha256.Sum256(text) == digest {
					return text, nil
				}
			}
		}
	}
	return nil, storage.ErrNotFound
}

package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/pilgrim-cloud/declog/internal/ballot"
	"github.com/pilgrim-cloud/declog/internal/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const maxRationalePartBytes = 4 << 20

// rationaleBuffer collects the texts behind this validator's votes in the blocks of one segment.
// No other validator has them, so they go to the object store without erasure coding.
type rationaleBuffer struct {
	texts      [][]byte
	size       int
	partNumber int
}

func (r *rationaleBuffer) isFull() bool { return r.size >= maxRationalePartBytes }

func (r *rationaleBuffer) addBlock(config *Config, block *pb.Block) error {
	var texts [][]byte
	validator, isMember := config.Log.FindEpoch(block.GetHeader().GetEpoch()).FindValidatorByName(config.Log.Validators[config.Self].GetName())
	if !isMember {
		return nil
	}
	for _, digest := range listRationaleDigests(block, validator) {
		text, err := config.Store.GetRationale(digest)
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

// listRationaleDigests skips what is malformed, as the ledger does.
func listRationaleDigests(block *pb.Block, validator int) (digests []signing.Digest) {
	ballots, _ := ballot.DecodePayload(block.GetPayload())
	for _, signed := range ballots {
		if ballot.PeekValidator(signed) != uint32(validator) {
			continue
		}
		body, err := ballot.Decode(signed)
		if err != nil {
			continue
		}
		statements, _ := ballot.DecodeStatements(body)
		for _, statement := range statements {
			if digest := statement.Vote.GetRationaleDigest(); len(digest) == sha256.Size {
				digests = append(digests, signing.Digest(digest))
			}
		}
	}
	return digests
}

// upload stores the buffered texts, if there are any, as the next part of the segment.
func (r *rationaleBuffer) upload(config *Config, segmentNumber uint64) error {
	if len(r.texts) == 0 {
		return nil
	}
	packed, err := packMessage(&pb.RationaleList{Version: signing.FormatVersion, Texts: r.texts})
	if err == nil {
		err = config.Bucket.Put(formatRationaleKey(config.Log.ID, segmentNumber, r.partNumber), packed)
	}
	if err == nil {
		*r = rationaleBuffer{partNumber: r.partNumber + 1}
	}
	return err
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
			packed, err := s.config.Bucket.Get(formatRationaleKey(s.config.Log.ID, number, partNumber))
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

package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// The custodian of a rationale is its author or, after that has departed, the successor. It stores the texts in parts.
// Each other validator holds one shard of each part, in the erasure code of the current committee. Page P of a segment is
// the object with the holder's shards of part P of all custodians.
//
// No holder can tell whether a part has real rationales, so these limits bound what one custodian stores per segment.
const (
	maxCustodianParts  = 64
	maxCustodianBytes  = 8 * maxRationalePartBytes
	maxPackedPartBytes = 2 * maxRationalePartBytes
)

// partCounter counts one custodian's parts of one segment.
type partCounter struct{ partCount, byteCount uint64 }

func (c *partCounter) addPart(byteCount uint64) {
	c.partCount, c.byteCount = c.partCount+1, c.byteCount+byteCount
}

func (c *partCounter) isFull() bool {
	return c.partCount >= maxCustodianParts || c.byteCount >= maxCustodianBytes
}

// mapCustodians returns the index of the current custodian by the name of each validator of any epoch.
func mapCustodians(log *genesis.Log) map[string]int {
	custodians := map[string]int{}
	if previous := log.FindEpoch(log.GetEpoch() - 1); previous != nil {
		for name, previousIndex := range mapCustodians(previous) {
			index, isMember := log.FindValidatorByName(previous.Validators[previousIndex].GetName())
			if !isMember {
				index = log.GetSuccessorIndex(previousIndex)
			}
			custodians[name] = index
		}
	}
	for index, validator := range log.Validators {
		custodians[validator.GetName()] = index
	}
	return custodians
}

func (e *environment) formatPageKey(segmentNumber, pageNumber uint64) string {
	return fmt.Sprintf("%srationales-page-%d%s", formatSegmentPrefix(e.Log.ID, segmentNumber), pageNumber, e.formatOwnSuffix())
}

// readPage returns no shard if the page is absent or malformed.
func (e *environment) readPage(segmentNumber, pageNumber uint64) (shards []*pb.RationaleShard, isStored bool, err error) {
	encoded, err := e.Bucket.Get(e.formatPageKey(segmentNumber, pageNumber))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if page := new(pb.RationalePage); err == nil && signing.Unmarshal(encoded, page) == nil {
		shards = page.GetShards()
	}
	return shards, err == nil, err
}

// visitPages passes visit the result of readPage for each page up to the first absent one.
func (e *environment) visitPages(segmentNumber uint64, visit func([]*pb.RationaleShard)) (pageCount uint64, err error) {
	for ; ; pageCount++ {
		shards, isStored, err := e.readPage(segmentNumber, pageCount)
		if !isStored {
			return pageCount, err
		}
		visit(shards)
	}
}

func (e *environment) getCommitteeCoder(validatorCount int) (*erasure.Coder, error) {
	return e.getCoder(validatorCount, genesis.NewShardLayout(validatorCount).DataCount)
}

func getRationaleShardCount(segment *pb.Segment, shard *pb.RationaleShard) uint32 {
	return cmp.Or(shard.GetShardCount(), segment.GetShardCount())
}

// isValidRationaleShard accepts the code of the committee of any epoch.
func (e *environment) isValidRationaleShard(segment *pb.Segment, shard *pb.RationaleShard) bool {
	for log := e.Log; log != nil && shard.GetEncoding().GetPackedSize() <= maxPackedPartBytes; log = e.Log.FindEpoch(log.GetEpoch() - 1) {
		if size := log.Committee.GetSize(); uint32(size) == getRationaleShardCount(segment, shard) {
			coder, err := e.getCommitteeCoder(size)
			return err == nil && coder.VerifyShard(shard.GetEncoding(), shard.GetShard(), int(shard.GetShard().GetIndex())) == nil
		}
	}
	return false
}

// extendPage stores the valid shards of added. It keeps each custodian's first and latest shard for the latest
// redactions: a custodian that has lost texts may send another part, and a liar any number of them.
func (e *environment) extendPage(segment *pb.Segment, pageNumber uint64, added []*pb.RationaleShard) error {
	e.pageMutex.Lock()
	defer e.pageMutex.Unlock()
	shards, _, err := e.readPage(segment.GetNumber(), pageNumber)
	if err != nil {
		return err
	}
	shards = slices.DeleteFunc(shards, func(stored *pb.RationaleShard) bool { return !e.isValidRationaleShard(segment, stored) })
	isChanged := false
	for _, shard := range added {
		hasCustodian := func(stored *pb.RationaleShard) bool { return stored.GetCustodian() == shard.GetCustodian() }
		if !e.isValidRationaleShard(segment, shard) || slices.ContainsFunc(shards, func(stored *pb.RationaleShard) bool { return hasCustodian(stored) && proto.Equal(stored, shard) }) {
			continue
		}
		keptCount := 0
		shards = slices.DeleteFunc(shards, func(stored *pb.RationaleShard) bool {
			if !hasCustodian(stored) || stored.GetRedactionsEndIndex() < shard.GetRedactionsEndIndex() {
				return hasCustodian(stored)
			}
			keptCount++
			return keptCount > 1
		})
		shards, isChanged = append(shards, shard), true
	}
	if !isChanged {
		return nil
	}
	key := e.formatPageKey(segment.GetNumber(), pageNumber)
	return e.uploadIfRetained(segment.GetNumber(), func() error {
		return e.uploadPage(segment.GetNumber(), key, signing.Marshal(&pb.RationalePage{Shards: shards}))
	})
}

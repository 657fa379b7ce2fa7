// Package environment holds what the parts of one validator's archive share: the configuration, the published catalog and the uploads.
package environment

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Environment is what all parts of a Service share. It refers to none of them, and jobs may read it.
type Environment struct {
	Config
	Catalog     atomic.Pointer[format.Catalog]
	LaterAnchor laterAnchor
	// WriteWatchdog is confined to the loop.
	WriteWatchdog writeWatchdog
	// TimeOriginMs is the argument of SetTimeOriginMs.
	TimeOriginMs atomic.Int64
	// FirstCompleteIndex is the end of the expired entries that lack their configuration or their blocks.
	FirstCompleteIndex atomic.Uint64
	coders             sync.Map // from [2]int{shard count, data shard count} to *erasure.Coder
	Uploads            uploadTracker
	// digestMutex orders the writes of RecordDigest.
	digestMutex     sync.Mutex
	OutdatedDigests directoryQueue
	// BucketAnswerCount counts the reads of objects that returned data or proved a loss.
	BucketAnswerCount atomic.Uint64
}

// GetShardIndex returns the shard that a current validator keeps of data with shardCount shards.
func GetShardIndex(validator int, shardCount uint32) int {
	return genesis.NewShardLayout(int(shardCount)).GetShardIndex(validator)
}

// GetCoder is safe for concurrent use.
func (e *Environment) GetCoder(shardCount, dataShardCount int) (*erasure.Coder, error) {
	counts := [2]int{shardCount, dataShardCount}
	if coder, isCached := e.coders.Load(counts); isCached {
		return coder.(*erasure.Coder), nil
	}
	coder, err := erasure.NewCoder(shardCount, dataShardCount)
	if err == nil {
		e.coders.Store(counts, coder)
	}
	return coder, err
}

// GetLayout is safe for concurrent use.
func (e *Environment) GetLayout(segment *pb.Segment) (format.Layout, error) {
	coder, err := e.GetCoder(int(segment.GetShardCount()), int(segment.GetDataShardCount()))
	if err != nil {
		return format.Layout{}, err
	}
	return format.Layout{Coder: coder, ShardIndex: GetShardIndex(e.Self, segment.GetShardCount())}, nil
}

func (e *Environment) FormatOwnKey(segment *pb.Segment) string {
	return format.FormatObjectKey(e.Log.ID, segment.GetNumber(), format.GetHeaderRoot(segment), GetShardIndex(e.Self, segment.GetShardCount()))
}

func (c Config) FormatOwnSuffix() string { return format.FormatOwnerSuffix(c.Log.ListPeers()[c.Self]) }

// FindFirstOwnEpoch returns the epoch since which this validator has had its index and its key.
func (c Config) FindFirstOwnEpoch() uint64 {
	epoch, key := c.Log.GetEpoch(), c.Log.ListPeers()[c.Self].GetPublicKey()
	for ; epoch > genesis.Epoch; epoch-- {
		if index, wasMember := c.Log.FindEpoch(epoch - 1).FindValidatorByKey(key); !wasMember || index != c.Self {
			break
		}
	}
	return epoch
}

// MayHaveAdoptedBucket reports whether a predecessor may have written to Bucket, also under this validator's name.
func (c Config) MayHaveAdoptedBucket() bool { return c.FindFirstOwnEpoch() > genesis.Epoch }

func (e *Environment) SendMessage(peer int, message *pb.ArchiveMessage) {
	e.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
}

func (e *Environment) GetCatalog() format.Catalog {
	return e.LaterAnchor.omitDeleted(*e.Catalog.Load())
}

// RaiseFirstCompleteIndex is safe for concurrent use.
func (e *Environment) RaiseFirstCompleteIndex(index uint64) {
	for current := e.FirstCompleteIndex.Load(); current < index; current = e.FirstCompleteIndex.Load() {
		e.FirstCompleteIndex.CompareAndSwap(current, index)
	}
}

func (e *Environment) IsDeparted() bool { return e.Self >= e.Log.Committee.GetSize() }

func (e *Environment) IsRetained(number uint64) bool {
	firstNumber, _ := e.GetCatalog().GetFirstRetained()
	return number >= firstNumber
}

func (e *Environment) CountRedactedBundles() int { return len(e.Store.GetRedactions().ListBundles()) }

// CountQuorum returns the number of members that answer although t are faulty.
func (e *Environment) CountQuorum() int {
	return e.Log.Committee.GetSize() - e.Log.Committee.GetFaultTolerance()
}

// CountBucketAnswer takes the result of a read of the object store. It is safe for concurrent use.
func (e *Environment) CountBucketAnswer(err error) {
	if err == nil || objectstore.IsLoss(err) {
		e.BucketAnswerCount.Add(1)
	}
}

func IsAbsentFromStore(err error) bool {
	return errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrCorrupt)
}

// GetSupplementCode returns a RowCount of 0 if validatorCount validators need no supplement of segment.
func (e *Environment) GetSupplementCode(segment *pb.Segment, validatorCount int) (code supplementformat.Code, err error) {
	shards := genesis.ShardLayout{Count: int(segment.GetShardCount()), DataCount: int(segment.GetDataShardCount())}
	code.FirstRowIndex, code.RowCount = min(shards.Count, validatorCount), supplementformat.CountExtraRows(shards, validatorCount)
	if code.Extended, err = e.GetCoder(max(shards.Count, code.FirstRowIndex+code.RowCount), shards.DataCount); err == nil {
		code.Committee, err = e.GetCoder(validatorCount, genesis.NewShardLayout(validatorCount).DataCount)
	}
	return code, err
}

// RepairBundleShard appends this validator's shard of missing to the store, and then runs done.
func (e *Environment) RepairBundleShard(missing format.ArchivedBundle, done func(error)) {
	if missing.Rationales != nil {
		e.RepairRationaleShard(missing.Rationales, done)
	} else if entry, err := format.DecodeEntry(missing.Entry); err == nil {
		e.RepairShard(entry, done)
	} else {
		done(err)
	}
}

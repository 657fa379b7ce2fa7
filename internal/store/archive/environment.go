package archive

import (
	"sync"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// environment is what all parts of a Service share. It refers to none of them, and jobs may read it.
type environment struct {
	Config
	catalog     atomic.Pointer[Catalog]
	laterAnchor laterAnchor
	// writeWatchdog is confined to the loop.
	writeWatchdog writeWatchdog
	// timeOriginMs is the argument of SetTimeOriginMs.
	timeOriginMs atomic.Int64
	// firstCompleteIndex is the end of the expired entries that lack their configuration or their blocks.
	firstCompleteIndex atomic.Uint64
	coders             sync.Map // from [2]int{shard count, data shard count} to *erasure.Coder
	uploads            uploadTracker
	// bucketAnswerCount counts the reads of objects that returned data or proved a loss.
	bucketAnswerCount atomic.Uint64
}

// getShardIndex returns the shard that a current validator keeps of data with shardCount shards.
func getShardIndex(validator int, shardCount uint32) int {
	return genesis.NewShardLayout(int(shardCount)).GetShardIndex(validator)
}

// getCoder is safe for concurrent use.
func (e *environment) getCoder(shardCount, dataShardCount int) (*erasure.Coder, error) {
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

// getLayout is safe for concurrent use.
func (e *environment) getLayout(segment *pb.Segment) (layout, error) {
	coder, err := e.getCoder(int(segment.GetShardCount()), int(segment.GetDataShardCount()))
	if err != nil {
		return layout{}, err
	}
	return layout{coder, getShardIndex(e.Self, segment.GetShardCount())}, nil
}

func (e *environment) formatOwnKey(segment *pb.Segment) string {
	return formatObjectKey(e.Log.ID, segment.GetNumber(), getHeaderRoot(segment), getShardIndex(e.Self, segment.GetShardCount()))
}

func (c Config) formatOwnSuffix() string { return formatOwnerSuffix(c.Log.ListPeers()[c.Self]) }

func (e *environment) sendMessage(peer int, message *pb.ArchiveMessage) {
	e.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
}

func (e *environment) getCatalog() Catalog { return e.laterAnchor.omitDeleted(*e.catalog.Load()) }

func (e *environment) isDeparted() bool { return e.Self >= e.Log.Committee.GetSize() }

func (e *environment) isRetained(number uint64) bool {
	firstNumber, _ := e.getCatalog().getFirstRetained()
	return number >= firstNumber
}

func (e *environment) countRedactedBundles() int { return len(e.Store.GetRedactions().ListBundles()) }

// countQuorum returns the number of members that answer although t are faulty.
func (e *environment) countQuorum() int {
	return e.Log.Committee.GetSize() - e.Log.Committee.GetFaultTolerance()
}

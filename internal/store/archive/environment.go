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
	// firstCompleteIndex is the end of the expired entries that lack their configuration or their blocks.
	firstCompleteIndex atomic.Uint64
	coders             sync.Map // from [2]uint32{shard count, data shard count} to *erasure.Coder
	// restoredSetMutex serializes the choice of part numbers in RATIONALE_SET_RESTORED, which has several writers.
	restoredSetMutex sync.Mutex
	// partWriteCount counts the uploads of rationale parts.
	partWriteCount  atomic.Uint64
	redactedHeights sync.Map // from the index of a redacted entry to the result of getVoteHeights
}

// getShardIndex returns the shard that a current validator keeps of data with shardCount shards.
func getShardIndex(validator int, shardCount uint32) int {
	return genesis.NewShardLayout(int(shardCount)).GetShardIndex(validator)
}

// getLayout is safe for concurrent use.
func (e *environment) getLayout(segment *pb.Segment) (layout, error) {
	counts := [2]uint32{segment.GetShardCount(), segment.GetDataShardCount()}
	coder, isCached := e.coders.Load(counts)
	if !isCached {
		var err error
		if coder, err = erasure.NewCoder(int(counts[0]), int(counts[1])); err != nil {
			return layout{}, err
		}
		e.coders.Store(counts, coder)
	}
	return layout{coder.(*erasure.Coder), getShardIndex(e.Self, counts[0])}, nil
}

func (e *environment) formatOwnKey(segment *pb.Segment) string {
	return formatObjectKey(e.Log.ID, segment.GetNumber(), getHeaderRoot(segment), getShardIndex(e.Self, segment.GetShardCount()))
}

func (c Config) formatOwnSuffix() string { return formatOwnerSuffix(c.Log.ListPeers()[c.Self]) }

func (e *environment) sendMessage(peer int, message *pb.ArchiveMessage) {
	e.Network.Send(peer, runloop.LaneBulk, &pb.PeerMessage{Body: &pb.PeerMessage_Archive{Archive: message}})
}

func (e *environment) getCatalog() Catalog { return e.laterAnchor.omitDeleted(*e.catalog.Load()) }

func (e *environment) countRedactedBundles() int { return len(e.Store.GetRedactions().ListBundles()) }

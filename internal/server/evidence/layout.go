package evidence

import (
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// layout is the erasure code of one committee size, with the index of the shard that this validator keeps.
type layout struct {
	*erasure.Coder
	ownIndex int
}

// codedBundle is an encoding with the layout of its epoch.
type codedBundle struct {
	*pb.Encoding
	layout
	isFromEarlierEpoch bool
	// entryIndex is nil for a pending attempt.
	entryIndex *uint64
	// hasRationales exempts the bundle from max_bundle_bytes. The ledger has validated its encoding.
	hasRationales bool
	// isRepair means that no caller waits for the bundle.
	isRepair bool
}

// newLayouts returns the layouts of the current and all earlier committees, by size.
func newLayouts(log *genesis.Log, self int) map[int]layout {
	layouts := map[int]layout{}
	for _, size := range append([]uint32{uint32(len(log.Validators))}, log.Membership.GetEarlierSizes()...) {
		shards := genesis.NewShardLayout(int(size))
		layouts[shards.Count] = layout{Coder: mustCreate(erasure.NewCoder(shards.Count, shards.DataCount)), ownIndex: shards.GetShardIndex(self)}
	}
	return layouts
}

func (s *Service) getCurrentEncoding(attempt *pb.Attempt) codedBundle {
	return s.getStoredEncoding(s.config.Log.GetEpoch(), attempt.GetEncoding())
}

// getStoredEncoding needs the current epoch or an earlier one.
func (s *Service) getStoredEncoding(epoch uint64, encoding *pb.Encoding) codedBundle {
	log := s.config.Log
	return codedBundle{Encoding: encoding, layout: s.layouts[len(log.FindEpoch(epoch).Validators)], isFromEarlierEpoch: epoch < log.GetEpoch()}
}

// listHolders returns all peers that may have a shard. Departed validators come last, because they may be shut down.
func (s *Service) listHolders(encoding codedBundle) []int {
	holders := s.orderSources(validatorset.Set{})
	if encoding.isFromEarlierEpoch {
		holders = append(holders, s.departed...)
	}
	return holders
}

// pullFromPredecessor passes done this validator's shard as its predecessor kept it, or nil.
// A copy moves one shard, where a rebuild moves t+1.
func (s *Service) pullFromPredecessor(encoding codedBundle, done func(*pb.Shard)) {
	var sources []int
	for peer := range s.predecessors.Subtract(s.slowPeers).All() {
		sources = append(sources, peer)
	}
	if !encoding.isFromEarlierEpoch || len(sources) == 0 {
		done(nil)
		return
	}
	var ownShard *pb.Shard
	p := &pull{Sources: sources, MissingCount: 1, Timeout: bundlePullTimeout, Done: func(bool) { done(ownShard) }}
	s.startShardPull(p, encoding, func(shard *pb.Shard) bool {
		if int(shard.GetIndex()) == encoding.ownIndex {
			ownShard = shard
		}
		return ownShard != nil
	})
}

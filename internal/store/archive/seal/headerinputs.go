package seal

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// HashChildren returns the key under which the store keeps the children of a segment, as if they were a shard.
// No bundle has such a root.
func HashChildren(segment *pb.Segment) signing.Digest {
	return signing.Hash("segment children", format.GetHeaderRoot(segment))
}

// StoreHeaderInputs keeps the parts of a header that the segment's own entries and blocks do not determine. That spares a
// childrenRecovery. The record is written after the segment's other data, so it is evicted no earlier.
func StoreHeaderInputs(e *environment.Environment, segment *pb.Segment, children []*pb.Segment, rationales []*pb.RationaleBundle) {
	if key := HashChildren(segment); len(children)+len(rationales) > 0 {
		e.Store.AppendShard(&pb.Shard{ShardRoot: key[:], Data: signing.Marshal(&pb.SegmentHeader{Children: children, RationaleBundles: rationales})})
	}
}

// LoadHeaderInputs returns the arguments of StoreHeaderInputs, or nil.
func LoadHeaderInputs(e *environment.Environment, segment *pb.Segment) *pb.SegmentHeader {
	return loadPartialHeader(e, HashChildren(segment))
}

func loadPartialHeader(e *environment.Environment, key signing.Digest) *pb.SegmentHeader {
	header := &pb.SegmentHeader{}
	if record, err := e.Store.GetShard(key); err != nil || signing.Unmarshal(record.GetData(), header) != nil {
		return nil
	}
	return header
}

func hashDurableBundles(height uint64) signing.Digest {
	return signing.Hash("durable bundles", binary.BigEndian.AppendUint64(nil, height))
}

// StoreDurableBundles keeps the bundles that each block from firstHeight on made durable. The ledger drops them at the seal,
// so a validator that installs a later snapshot before its own upload could not compute that segment's header.
func StoreDurableBundles(e *environment.Environment, unsealed format.RationaleList, firstHeight uint64) {
	for remaining := unsealed.SelectHeights(firstHeight, format.AllHeights); len(remaining) > 0; {
		height := remaining[0].GetHeight()
		key, bundles := hashDurableBundles(height), unsealed.SelectHeights(height, height+1)
		e.Store.AppendShard(&pb.Shard{ShardRoot: key[:], Data: signing.Marshal(&pb.SegmentHeader{RationaleBundles: bundles})})
		remaining = remaining[len(bundles):]
	}
}

// LoadRationaleBundles returns what the store has of the bundles of a sealed segment. The header root shows whether that is complete. It blocks.
func LoadRationaleBundles(e *environment.Environment, segment *pb.Segment) []*pb.RationaleBundle {
	bundles := LoadHeaderInputs(e, segment).GetRationaleBundles()
	height := segment.GetFirstHeight()
	if len(bundles) > 0 {
		height = bundles[len(bundles)-1].GetHeight() + 1
	}
	for ; height < segment.GetEndHeight() && len(bundles) < int(segment.GetRationaleBundleCount()); height++ {
		bundles = append(bundles, loadPartialHeader(e, hashDurableBundles(height)).GetRationaleBundles()...)
	}
	return bundles
}

package seal

import (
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
	header := &pb.SegmentHeader{}
	if record, err := e.Store.GetShard(HashChildren(segment)); err != nil || signing.Unmarshal(record.GetData(), header) != nil {
		return nil
	}
	return header
}

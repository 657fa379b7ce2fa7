package storage

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/signing"
)

// recentShardCount is half a minute of peak load, which covers slow judges and the archive's wait for a seal.
const recentShardCount = 1 << 16

// recentShards locates between one and two times recentShardCount of the latest shards. The archive reads each shard
// once, and an index lookup would cost it more than all its other work. The zero value is empty.
type recentShards struct{ current, previous map[uint64]location }

func (r *recentShards) putLocation(root signing.Digest, target location) {
	if r.current == nil || len(r.current) >= recentShardCount {
		r.current, r.previous = map[uint64]location{}, r.current
	}
	r.current[binary.BigEndian.Uint64(root[:])] = target
}

// findLocation may return the location of another root with the same prefix.
func (r *recentShards) findLocation(root signing.Digest) (location, bool) {
	prefix := binary.BigEndian.Uint64(root[:])
	if target, isFound := r.current[prefix]; isFound {
		return target, true
	}
	target, isFound := r.previous[prefix]
	return target, isFound
}

package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

// recentShards holds the time of each recent append of a shard that no finalized entry or rationale bundle names yet.
// A ballot in flight may acknowledge such a shard, although the ledger does not list it as pending.
type recentShards struct {
	appendedAt map[signing.Digest]time.Duration
	prunedAt   time.Duration
}

func (r *recentShards) addRoots(roots []signing.Digest, now time.Duration) {
	if r.appendedAt == nil {
		r.appendedAt = map[signing.Digest]time.Duration{}
	}
	for _, root := range roots {
		r.appendedAt[root] = now
	}
}

func (r *recentShards) removeRoot(encodedRoot []byte) {
	if root, err := signing.DecodeDigest(encodedRoot); err == nil {
		delete(r.appendedAt, root)
	}
}

// pruneRoots forgets the appends that are older than lifetime, at most once per copyRetryInterval.
func (r *recentShards) pruneRoots(now, lifetime time.Duration) {
	if now-r.prunedAt >= copyRetryInterval {
		r.prunedAt = now
		maps.DeleteFunc(r.appendedAt, func(_ signing.Digest, appendedAt time.Duration) bool { return now-appendedAt > lifetime })
	}
}

func (r *recentShards) listRoots() []signing.Digest { return slices.Collect(maps.Keys(r.appendedAt)) }

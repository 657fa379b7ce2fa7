package storage

import (
	"encoding/binary"

	"github.com/pilgrim-cloud/declog/signing"
)

// recentRecordCount is 49 s of peak load, which covers slow judges and the archive's wait for a seal. It fills a map to 3/4.
const recentRecordCount = 3 << 15

const maxQueuedRecordCount = 1024

// recentRecords locates between one and two times recentRecordCount of the latest shards and rationales. The archive reads
// each once, and an index lookup would cost it more than all its other work. The zero value is empty.
type recentRecords struct {
	current, previous map[uint64]location
	// queued precedes current, because the cache misses of many insertions overlap, and a reader usually takes them.
	queued []recentRecord
}

type recentRecord struct {
	prefix uint64
	target location
}

func (r *recentRecords) putLocation(digest signing.Digest, target location) {
	r.queued = append(r.queued, recentRecord{binary.BigEndian.Uint64(digest[:]), target})
	if len(r.queued) == maxQueuedRecordCount {
		r.insertQueued()
	}
}

func (r *recentRecords) insertQueued() {
	for _, queued := range r.queued {
		if len(r.current) >= recentRecordCount {
			clear(r.previous)
			r.current, r.previous = r.previous, r.current
		}
		if r.current == nil {
			r.current = map[uint64]location{}
		}
		r.current[queued.prefix] = queued.target
	}
	r.queued = r.queued[:0]
}

// findLocation may return the location of another digest with the same prefix.
func (r *recentRecords) findLocation(digest signing.Digest) (location, bool) {
	r.insertQueued()
	prefix := binary.BigEndian.Uint64(digest[:])
	if target, isFound := r.current[prefix]; isFound {
		return target, true
	}
	target, isFound := r.previous[prefix]
	return target, isFound
}

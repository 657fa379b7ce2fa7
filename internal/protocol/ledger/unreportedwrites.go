package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxUnreportedBuckets hold about 80,000 changes of five keys each.
const maxUnreportedBuckets = 16

// unreportedWrites holds the written keys of the newest footprints that closed without a final result.
type unreportedWrites struct {
	// buckets is the state, oldest first. A record has an entry index, and then the concatenated keys behind their length.
	buckets []*bucket
	// locations indexes exactly the records of buckets.
	locations map[uint64]recordLocation
}

type recordLocation struct {
	bucket     *bucket
	byteOffset int
}

// listRecords yields the entry index of each record in b from byteOffset on, and the location of its keys.
func listRecords(b *bucket, byteOffset int) iter.Seq2[uint64, recordLocation] {
	return func(yield func(uint64, recordLocation) bool) {
		for r := recordReader(b.data[byteOffset:]); len(r) > 0; r.readDelimited() {
			if entryIndex := r.readUnsigned(); !yield(entryIndex, recordLocation{bucket: b, byteOffset: len(b.data) - len(r)}) {
				return
			}
		}
	}
}

func (u *unreportedWrites) indexRecords(b *bucket, byteOffset int) {
	if u.locations == nil {
		u.locations = map[uint64]recordLocation{}
	}
	for entryIndex, location := range listRecords(b, byteOffset) {
		u.locations[entryIndex] = location
	}
}

// addKeys evicts the oldest bucket of a full table.
func (u *unreportedWrites) addKeys(entryIndex uint64, keys []conflictKey) {
	if len(u.buckets) == 0 || len(u.buckets[len(u.buckets)-1].data) >= bucketTargetBytes {
		u.buckets = append(u.buckets, &bucket{})
	}
	if len(u.buckets) > maxUnreportedBuckets {
		for evictedIndex := range listRecords(u.buckets[0], 0) {
			delete(u.locations, evictedIndex)
		}
		u.buckets = slices.Delete(u.buckets, 0, 1)
	}
	var encoded []byte
	for _, key := range keys {
		encoded = append(encoded, key[:]...)
	}
	newest := u.buckets[len(u.buckets)-1]
	byteOffset := len(newest.data)
	newest.data = protowire.AppendBytes(binary.AppendUvarint(newest.data, entryIndex), encoded)
	u.indexRecords(newest, byteOffset)
}

func (u *unreportedWrites) findKeys(entryIndex uint64) (keys []conflictKey, isFound bool) {
	location, isFound := u.locations[entryIndex]
	if !isFound {
		return nil, false
	}
	r := recordReader(location.bucket.data[location.byteOffset:])
	for key := range slices.Chunk(r.readDelimited(), len(conflictKey{})) {
		keys = append(keys, conflictKey(key))
	}
	return keys, true
}

func (u *unreportedWrites) restoreBucket(b bucket) error {
	u.buckets = append(u.buckets, &b)
	u.indexRecords(&b, 0)
	return nil
}

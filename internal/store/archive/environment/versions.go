package environment

import (
	"encoding/binary"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// This file keeps, in the data directory, a hash of the size and the version that each object had in the
// latest listing.
// They are derived data: without them, the next listing finds no change. All functions block, and one job at a time
// calls them for a directory.
//
//	file = u64(hash, or 0) of each of format.SegmentsPerDirectory segments | CRC-32C
const (
	versionBytes     = 8
	versionFileBytes = format.SegmentsPerDirectory*versionBytes + format.ChecksumBytes
)

func formatVersionsKey(directory uint64) string {
	return fmt.Sprintf("object-versions/%09d", directory)
}

// CompareVersions takes the hashes of the listed objects, by segment. It returns the segments that had another one,
// and a function that records the new hashes, or nil if they are all recorded.
func (e *Environment) CompareVersions(
	directory uint64, hashes map[uint64]uint64,
) (changed format.NumberSet, recordVersions func()) {
	spool, key := e.Store.GetRationaleSpool(), formatVersionsKey(directory)
	file, _ := spool.Get(key)
	if len(file) != versionFileBytes || !format.HasValidChecksum(file) {
		file = make([]byte, versionFileBytes)
	}
	var numbers []uint64
	for number, hash := range hashes {
		record := file[number%format.SegmentsPerDirectory*versionBytes:]
		previous := binary.BigEndian.Uint64(record)
		if previous == hash {
			continue
		}
		if binary.BigEndian.PutUint64(record, hash); previous != 0 {
			numbers = append(numbers, number)
		}
		recordVersions = func() {
			format.WriteChecksum(file)
			if err := spool.Put(key, file); err != nil {
				e.Logger.Warn("the versions of archived objects are not stored", "directory", directory, "error", err)
			}
		}
	}
	return changed.AddNumbers(numbers...), recordVersions
}

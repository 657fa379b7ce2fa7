package offline

import (
	"path"
	"slices"
	"strconv"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/signing"
)

// FindLastArchivedHeight returns the height of the last block in the bucket's segments, or 0. It blocks.
func FindLastArchivedHeight(bucket objectstore.Bucket, logID signing.Digest) (uint64, error) {
	directoryKeys, err := bucket.List(format.FormatLogKey(logID))
	if err != nil {
		return 0, err
	}
	for _, directoryKey := range slices.Backward(directoryKeys) {
		if _, err := strconv.ParseUint(path.Base(directoryKey), 10, 64); err != nil { // Only the directories of segments are numbered.
			continue
		}
		keys, err := bucket.List(directoryKey)
		if err != nil {
			return 0, err
		}
		for _, key := range slices.Backward(keys) {
			object, err := bucket.Get(key)
			if err != nil {
				return 0, err
			}
			if segment := format.DecodeTrailer(object).GetSegment(); segment != nil {
				return segment.GetEndHeight() - 1, nil
			}
		}
	}
	return 0, nil
}

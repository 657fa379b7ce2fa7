package offline

import (
	"path"
	"slices"
	"strings"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/signing"
)

// watermarkName begins the names of the objects that package safety keeps beside the segments.
const watermarkName = "watermark"

// FindLastArchivedHeight returns the height of the last block in the bucket's segments, or 0. It blocks.
func FindLastArchivedHeight(bucket objectstore.Bucket, logID signing.Digest) (uint64, error) {
	directoryKeys, err := bucket.List(format.FormatLogKey(logID))
	if err != nil {
		return 0, err
	}
	for _, directoryKey := range slices.Backward(directoryKeys) {
		if name := path.Base(directoryKey); strings.HasPrefix(name, watermarkName) || strings.HasPrefix(name, format.AnchorName) {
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

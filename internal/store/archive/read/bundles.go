package read

import (
	"cmp"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// GetPackedBundles is GetPackedBundle for sealed decisions in ascending order. It fetches adjacent bundles as one run,
// and no byte of any other bundle, which may be redacted. The caller bounds their total size.
func (r *Reader) GetPackedBundles(indexes []uint64) (packed [][]byte, firstErr error) {
	var runs []format.Run
	for len(indexes) > 0 {
		segment, stripe, content, err := r.findEntryStripe(indexes[0])
		if err != nil {
			return nil, err
		}
		layout, err := r.Env.GetLayout(segment)
		if err != nil {
			return nil, err
		}
		whole := layout.MakeEvidenceRun(segment, stripe, content, indexes[0], min(indexes[len(indexes)-1]+1, stripe.GetEndIndex()))
		offset, isAdjacent := whole.Offset, false
		for position, archived := range whole.Bundles {
			isSelected := len(indexes) > 0 && format.FindEntryIndex(archived.Entry) == indexes[0]
			if isSelected {
				if !isAdjacent {
					runs = append(runs, format.Run{Segment: segment, Offset: offset})
				}
				last := &runs[len(runs)-1]
				last.Encodings, last.Bundles, indexes = append(last.Encodings, whole.Encodings[position]), append(last.Bundles, archived), indexes[1:]
			}
			offset, isAdjacent = offset+layout.GetShardSize(whole.Encodings[position].GetPackedSize()), isSelected
		}
		if len(indexes) > 0 && indexes[0] < stripe.GetEndIndex() {
			return nil, newNoEvidenceError(indexes[0])
		}
	}
	for _, requested := range runs { // The loop goes on after an error, so that all missing runs are fetched at once.
		decoded, err := r.LoadRun(requested)
		if firstErr = cmp.Or(firstErr, err); firstErr == nil {
			packed = append(packed, decoded.Contents...)
		}
	}
	return packed, firstErr
}

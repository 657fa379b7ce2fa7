package environment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/legacy/store/supplementformat"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// IsWithheld reports whether the requested bytes may belong to a redacted bundle. Another build of a segment has other offsets.
func (e *Environment) IsWithheld(request *pb.SegmentReadRequest) bool {
	first, end := format.MakeAddress(request.GetNumber(), request.GetOffset()), format.MakeAddress(request.GetNumber(), request.GetOffset()+request.GetLength())
	return slices.ContainsFunc(e.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
		if root := withheld.GetHeaderRoot(); root != nil && withheld.GetFirst().GetSegmentNumber() == request.GetNumber() && !bytes.Equal(root, request.GetHeaderRoot()) {
			return true
		}
		return format.CompareAddresses(first, withheld.GetEnd()) < 0 && format.CompareAddresses(withheld.GetFirst(), end) < 0
	})
}

// ListWithheldRows returns the bytes of a sealed segment's objects that may belong to a redacted bundle. If isLocated is set, all of them do.
func (e *Environment) ListWithheldRows(number uint64) (rows format.NumberSet, isLocated bool) {
	getOffset := func(address *pb.ArchiveAddress) uint64 {
		return [...]uint64{0, address.GetOffset(), math.MaxUint64}[cmp.Compare(address.GetSegmentNumber(), number)+1]
	}
	var ranges []format.NumberRange
	isLocated = true
	for _, withheld := range e.Store.GetRedactions().ListBundles() {
		if row := (format.NumberRange{First: getOffset(withheld.GetFirst()), End: getOffset(withheld.GetEnd())}); !row.IsEmpty() {
			ranges, isLocated = append(ranges, row), isLocated && withheld.GetHeaderRoot() != nil
		}
	}
	return rows.AddRanges(ranges...), isLocated
}

// IsRedacted reports whether the encoded entry has redacted evidence. A new object has zeros for its row.
func (e *Environment) IsRedacted(entry []byte) bool {
	redactions := e.Store.GetRedactions()
	return len(redactions.ListBundles()) > 0 && redactions.FindBundle(format.FindManifestDigest(entry)) != nil
}

// PredatesRedaction reports whether the supplement that starts with header may contain a redacted bundle that isInSegment selects.
func (e *Environment) PredatesRedaction(header []byte, isInSegment func(*pb.WithheldBundle) bool) bool {
	return len(header) < supplementformat.HeaderBytes || slices.ContainsFunc(e.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
		return isInSegment(withheld) && withheld.GetBundle().GetRedactionIndex() >= binary.BigEndian.Uint64(header)
	})
}

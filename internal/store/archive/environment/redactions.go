package environment

import (
	"bytes"
	"encoding/binary"
	"slices"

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

// IsRedacted reports whether the encoded entry has redacted evidence. A new object has zeros for its row.
func (e *Environment) IsRedacted(entry []byte) bool {
	redactions := e.Store.GetRedactions()
	return len(redactions.ListBundles()) > 0 && redactions.FindBundle(format.FindManifestDigest(entry)) != nil
}

// PredatesRedaction reports whether the supplement that starts with header may contain a redacted bundle that isInSegment selects.
func (e *Environment) PredatesRedaction(header []byte, isInSegment func(*pb.WithheldBundle) bool) bool {
	return len(header) < format.SupplementHeaderBytes || slices.ContainsFunc(e.Store.GetRedactions().ListBundles(), func(withheld *pb.WithheldBundle) bool {
		return isInSegment(withheld) && withheld.GetBundle().GetRedactionIndex() >= binary.BigEndian.Uint64(header)
	})
}

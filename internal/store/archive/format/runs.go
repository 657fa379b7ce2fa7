package format

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func IsZeroFilled(row []byte) bool {
	return !slices.ContainsFunc(row, func(value byte) bool { return value != 0 })
}

func (s *EntryStripe) GetNode(id compact.NodeID) ([]byte, error) {
	if hash := s.nodes[id]; hash != nil {
		return hash, nil
	}
	return nil, fmt.Errorf("the stripe from index %d has no tree node %d of level %d", s.FirstIndex, id.Index, id.Level)
}

func MakeAddress(segmentNumber, offset uint64) *pb.ArchiveAddress {
	return &pb.ArchiveAddress{SegmentNumber: segmentNumber, Offset: offset}
}

func CompareAddresses(a, b *pb.ArchiveAddress) int {
	return cmp.Or(cmp.Compare(a.GetSegmentNumber(), b.GetSegmentNumber()), cmp.Compare(a.GetOffset(), b.GetOffset()))
}

// EvidenceRows holds the rows of the bundles in a new object, by offset.
type EvidenceRows map[uint64]EvidenceRow

type EvidenceRow struct {
	// ManifestDigest is empty for a bundle of rationales.
	ManifestDigest, ShardRoot string
	Size                      uint64
}

func (e EvidenceRows) AddStripe(l Layout, entries [][]byte, offset uint64) {
	for _, entry := range entries {
		if encoding := findEncoding(entry); encoding != nil {
			e[offset] = EvidenceRow{string(FindManifestDigest(entry)), string(encoding.GetShardRoot()), l.GetShardSize(encoding.GetPackedSize())}
			offset += e[offset].Size
		}
	}
}

// Run is a byte range that every object of a segment has: the row of one unit, or the rows of consecutive bundles.
type Run struct {
	Segment   *pb.Segment
	Offset    uint64
	Encodings []*pb.Encoding
	IsUnit    bool
	// Bundles has an element for each encoding, unless IsUnit is set.
	Bundles []ArchivedBundle
}

// ArchivedBundle is either the evidence of an encoded entry or a bundle of rationales.
type ArchivedBundle struct {
	Entry      []byte
	Rationales *pb.RationaleBundle
}

func (b ArchivedBundle) String() string {
	if b.Rationales != nil {
		return fmt.Sprintf("the rationale bundle of %s at height %d", b.Rationales.GetAuthor(), b.Rationales.GetHeight())
	}
	return fmt.Sprintf("entry %d", FindEntryIndex(b.Entry))
}

func (b ArchivedBundle) GetEncoding() *pb.Encoding {
	return cmp.Or(b.Rationales.GetEncoding(), findEncoding(b.Entry))
}

type RunKey struct {
	SegmentNumber, Offset uint64
	encodingCount         int
}

func (r Run) GetKey() RunKey { return RunKey{r.Segment.GetNumber(), r.Offset, len(r.Encodings)} }

func (l Layout) GetRunSize(r Run) (size uint64) {
	for _, encoding := range r.Encodings {
		size += l.GetShardSize(encoding.GetPackedSize())
	}
	if r.IsUnit {
		size += uint64(l.GetProofSize(0))
	}
	return size
}

func MakeUnitRun(segment *pb.Segment, extent *pb.Extent) Run {
	return Run{Segment: segment, Offset: extent.GetOffset(), Encodings: []*pb.Encoding{extent.GetEncoding()}, IsUnit: true}
}

// DecodedRun holds the verified content of each encoding, and this validator's bytes of the run.
type DecodedRun struct {
	Contents [][]byte
	Row      []byte
}

// EntryStripe is a decoded stripe. nodes holds the frontier before its entries and every node that they complete.
type EntryStripe struct {
	FirstIndex uint64
	Entries    [][]byte
	nodes      map[compact.NodeID][]byte
}

func DecodeEntryStripe(packed []byte, stripe *EntryStripe) error {
	var stored pb.EntryRange
	if err := UnpackMessage(packed, &stored); err != nil {
		return err
	}
	*stripe = EntryStripe{FirstIndex: stored.GetFirstIndex(), Entries: stored.GetEntries(), nodes: map[compact.NodeID][]byte{}}
	tree, err := RangeFactory.NewRange(0, stripe.FirstIndex, stored.GetLeftHashes())
	if err != nil {
		return err
	}
	for position, id := range compact.RangeNodes(0, stripe.FirstIndex, nil) {
		stripe.nodes[id] = stored.GetLeftHashes()[position]
	}
	for _, encoded := range stripe.Entries {
		if err := tree.Append(rfc6962.DefaultHasher.HashLeaf(encoded), func(id compact.NodeID, hash []byte) { stripe.nodes[id] = hash }); err != nil {
			return err
		}
	}
	return nil
}

// MakeEvidenceRun returns the run of the bundles of the stripe's entries from index first to end.
func (l Layout) MakeEvidenceRun(segment *pb.Segment, stripe *pb.EntryStripe, content *EntryStripe, first, end uint64) Run {
	evidence := Run{Segment: segment, Offset: stripe.GetEvidenceOffset()}
	for offset, encoded := range content.Entries[:end-content.FirstIndex] {
		switch encoding := findEncoding(encoded); {
		case encoding == nil:
		case content.FirstIndex+uint64(offset) < first:
			evidence.Offset += l.GetShardSize(encoding.GetPackedSize())
		default:
			evidence.Encodings, evidence.Bundles = append(evidence.Encodings, encoding), append(evidence.Bundles, ArchivedBundle{Entry: encoded})
		}
	}
	return evidence
}

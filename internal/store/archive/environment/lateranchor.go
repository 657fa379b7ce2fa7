package environment

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// laterAnchor is what a replica that serves a backup knows of the log after that backup.
type laterAnchor struct {
	// Catalog is nil unless the anchor has more sealed segments than the backup.
	Catalog atomic.Pointer[format.Catalog]
	// FirstIndex is the first entry that catalog retains, and at most the backup's log size.
	FirstIndex atomic.Uint64
	// PeerRedactions holds those of each peer's anchor. They are never stored, because one peer may lie.
	PeerRedactions atomic.Pointer[[]*storage.Redactions]
	// The remaining fields are confined to the loop.
	IsLoadStarted, IsLoadFinished bool
}

// omitDeleted returns catalog without the subtrees that retention has deleted since, unless none would remain.
func (a *laterAnchor) omitDeleted(catalog format.Catalog) format.Catalog {
	later := a.Catalog.Load()
	if later == nil {
		return catalog
	}
	firstNumber, _ := later.GetFirstRetained()
	return catalog[max(slices.IndexFunc(catalog, func(segment *pb.Segment) bool { return segment.GetNumber() >= firstNumber }), 0):]
}

func (a *laterAnchor) IsDeleted(segment *pb.Segment) bool {
	later := a.Catalog.Load()
	if later == nil {
		return false
	}
	firstNumber, _ := later.GetFirstRetained()
	return segment.GetNumber() < firstNumber
}

// ReadSealedAnchor omits all but the catalog and the redactions.
func (e *Environment) ReadSealedAnchor() (anchor *pb.ArchiveAnchor, hasChecksum bool, err error) {
	encoded, err := e.Bucket.Get(e.FormatSealedAnchorKey())
	if err == nil {
		anchor, hasChecksum, err = format.DecodeAnchor(encoded)
	}
	return &pb.ArchiveAnchor{Version: signing.FormatVersion, Catalog: anchor.GetCatalog(), Redactions: anchor.GetRedactions()}, hasChecksum, err
}

// ConfirmCatalog returns the prefix of a possibly damaged catalog that the trailers of this validator's objects confirm.
// It returns nil if the object store has the segment before the first, because a damaged first record looks like a deletion. It blocks.
func (e *Environment) ConfirmCatalog(catalog format.Catalog) format.Catalog {
	nextNumber, _ := catalog.GetFirstRetained()
	if nextNumber > 0 {
		keys, err := e.Bucket.List(format.FormatDirectoryKey(e.Log.ID, nextNumber-1))
		prefix := format.FormatSegmentPrefix(e.Log.ID, nextNumber-1)
		if err != nil || slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) }) {
			return nil
		}
	}
	for position, segment := range catalog {
		layout, err := e.GetLayout(segment)
		if err != nil || segment.GetSubtreeFirstNumber() != nextNumber || e.CompareTrailer(segment, layout) != nil {
			return catalog[:position]
		}
		nextNumber = segment.GetNumber() + 1
	}
	return catalog
}

// CompareTrailer returns an error unless this validator's object of segment ends with that record. It blocks.
func (e *Environment) CompareTrailer(segment *pb.Segment, layout format.Layout) error {
	trailer := layout.EncodeTrailer(e.Log.ID, segment)
	stored, err := e.Bucket.GetRange(e.FormatOwnKey(segment), layout.GetRowsSize(segment), uint64(len(trailer))+format.ChecksumBytes)
	if err == nil && !bytes.HasPrefix(stored, trailer) {
		return objectstore.ErrCorruptObject
	}
	return err
}

// FillAnchor answers a request with requests_anchor. The answer has a checksum only if the stored anchor has one.
func (e *Environment) FillAnchor(response *pb.SegmentReadResponse) {
	switch anchor, hasChecksum, err := e.ReadSealedAnchor(); {
	case err != nil:
		response.IsPartAbsent = errors.Is(err, fs.ErrNotExist)
	case hasChecksum:
		response.Data = format.EncodeAnchor(anchor)
	default:
		response.Data = signing.Marshal(anchor)
	}
}

func (e *Environment) FormatSealedAnchorKey() string {
	return format.FormatSealedAnchorPrefix(e.Log.ID) + e.FormatOwnSuffix()
}

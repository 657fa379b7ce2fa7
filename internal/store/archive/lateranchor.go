package archive

import (
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// laterAnchor is what a replica that serves a backup knows of the log after that backup.
type laterAnchor struct {
	// catalog is nil unless the anchor has more sealed segments than the backup.
	catalog atomic.Pointer[Catalog]
	// firstIndex is the first entry that catalog retains, and at most the backup's log size.
	firstIndex atomic.Uint64
	// The remaining fields are confined to the loop.
	isLoadStarted, isLoadFinished bool
}

// omitDeleted returns catalog without the subtrees that retention has deleted since, unless none would remain.
func (a *laterAnchor) omitDeleted(catalog Catalog) Catalog {
	later := a.catalog.Load()
	if later == nil {
		return catalog
	}
	firstNumber, _ := later.getFirstRetained()
	return catalog[max(slices.IndexFunc(catalog, func(segment *pb.Segment) bool { return segment.GetNumber() >= firstNumber }), 0):]
}

func (a *laterAnchor) isDeleted(segment *pb.Segment) bool {
	later := a.catalog.Load()
	if later == nil {
		return false
	}
	firstNumber, _ := later.getFirstRetained()
	return segment.GetNumber() < firstNumber
}

// GetLaterSealedSize returns the number of sealed entries in the anchor of LoadLaterAnchor, or 0 if that has no later segment.
func (s *Service) GetLaterSealedSize() uint64 {
	if later := s.env.laterAnchor.catalog.Load(); later != nil {
		return later.GetEnd().Index
	}
	return 0
}

// LoadLaterAnchor makes a read-only replica with logSize entries apply the redactions and deletions that its object store records,
// or those of more than f peers. It reports whether the replica may serve. Otherwise the first call's onLoad runs then:
// once its own anchor is read, or without one after peerAnchorTimeout, and at most after fetchTimeout. Later answers still apply.
func (s *Service) LoadLaterAnchor(logSize uint64, onLoad func()) bool {
	later := &s.env.laterAnchor
	if !later.isLoadStarted {
		later.isLoadStarted = true
		loader := &anchorLoader{env: s.env, fetcher: s.fetcher, retention: s.retention, logSize: logSize, onLoad: onLoad}
		s.env.Scheduler.RunAfter(fetchTimeout, loader.finishLoad)
		loader.readOwnAnchor()
		loader.pollPeers()
	}
	return later.isLoadFinished
}

// readSealedAnchor omits all but the catalog and the redactions.
func (e *environment) readSealedAnchor() (*pb.ArchiveAnchor, error) {
	anchor := &pb.ArchiveAnchor{}
	encoded, err := e.Bucket.Get(e.formatSealedAnchorKey())
	if err == nil {
		err = signing.Unmarshal(encoded, anchor)
	}
	return &pb.ArchiveAnchor{Catalog: anchor.GetCatalog(), Redactions: anchor.GetRedactions()}, err
}

// fillAnchor answers a request with requests_anchor.
func (e *environment) fillAnchor(response *pb.SegmentReadResponse) {
	anchor, err := e.readSealedAnchor()
	if response.IsPartAbsent = errors.Is(err, fs.ErrNotExist); err == nil {
		response.Data = signing.Marshal(anchor)
	}
}

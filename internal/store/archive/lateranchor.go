package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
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

// LoadLaterAnchor makes a read-only replica with logSize entries apply the redactions and deletions that its object store records.
// It reports whether that has ended. Otherwise the first call's onLoad runs at the end, after at most fetchTimeout.
func (s *Service) LoadLaterAnchor(logSize uint64, onLoad func()) bool {
	env, later := s.env, &s.env.laterAnchor
	if later.isLoadStarted {
		return later.isLoadFinished
	}
	later.isLoadStarted = true
	finishLoad := func(err error) {
		if later.isLoadFinished {
			return
		}
		if later.isLoadFinished = true; err != nil && !errors.Is(err, fs.ErrNotExist) {
			env.Logger.Warn("redactions and deletions after the backup are unknown, because the anchor is unreadable", "error", err)
		}
		onLoad()
	}
	env.Scheduler.RunAfter(fetchTimeout, func() { finishLoad(fmt.Errorf("the read has not ended after %v", fetchTimeout)) })
	anchor := &pb.ArchiveAnchor{}
	var err error
	env.Scheduler.RunJob(runloop.PoolArchive, func() {
		var encoded []byte
		if encoded, err = env.Bucket.Get(env.formatSealedAnchorKey()); err == nil {
			err = signing.Unmarshal(encoded, anchor)
		}
	}, func() {
		if catalog := Catalog(anchor.GetCatalog()); err == nil {
			if env.Store.AdoptRedactionList(anchor.GetRedactions()); catalog.getSealedCount() > env.getCatalog().getSealedCount() {
				_, firstIndex := catalog.getFirstRetained()
				later.firstIndex.Store(min(firstIndex, logSize))
				later.catalog.Store(&catalog)
				s.retention.idleSealedCount = 0
			}
		}
		finishLoad(err)
	})
	return false
}

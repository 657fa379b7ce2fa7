package archive

import (
	"errors"
	"slices"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// dropDeletedSegments removes from the catalog the subtrees that retention deleted at the last seal, if no anchor records that seal.
// Releases before protocol version 3 wrote no such anchor. A subtree stays, and so counts as lost, unless it is both deletable and absent.
func (o *Offline) dropDeletedSegments() {
	catalog := o.readers.env.getCatalog()
	if o.votes.isConfirmed(func(set anchorSet) bool { return set.sealedCount == catalog.getSealedCount() }) {
		return
	}
	deletableCount, err := ReadOffline(o, (*Reader).countDeletableSubtrees)
	if err != nil {
		return // The reads of the entries report what is unreadable.
	}
	for ; deletableCount > 0 && o.isAbsent(catalog[0]); deletableCount-- {
		catalog = catalog[1:]
	}
	o.readers.env.catalog.Store(&catalog)
}

// countDeletableSubtrees returns the length of the catalog's prefix on which no entry within the retention period depends.
// It returns 0 if the configuration of the last entry has a legal hold.
func (r *Reader) countDeletableSubtrees() (int, error) {
	last, err := r.GetEntry(max(r.catalog.GetEnd().Index, 1) - 1)
	if err != nil {
		return 0, err
	}
	log, err := r.LoadConfiguration(last.GetConfiguration())
	if installed := last.GetGovernance().GetInstalled(); installed != nil {
		log, err = r.env.Log.OpenVersion(installed)
	}
	if err != nil || len(log.Configuration.GetLegalHolds()) > 0 {
		return 0, err
	}
	latestTimeMs := last.GetLedgerTimeMs()
	if len(r.catalog) > 1 { // An idle log seals segments without entries.
		latestTimeMs = max(latestTimeMs, r.catalog[len(r.catalog)-2].GetSealedAtMs())
	}
	// Half of the margin, at least 17 days, covers the time from latestTimeMs to the seal, and half the time for which a retained entry was pending.
	retainedFromMs := latestTimeMs - log.GetArchiveParameters().GetRetentionMs() - log.GetRetentionMarginMs()/2
	count := slices.IndexFunc(r.catalog, func(segment *pb.Segment) bool {
		return segment.GetEndIndex() > last.GetIndex() || segment.GetSealedAtMs() >= retainedFromMs
	})
	if count <= 0 {
		return 0, nil
	}
	firstRetained, err := r.GetEntry(r.catalog[count].GetSubtreeFirstIndex())
	if reference := firstRetained.GetConfiguration(); reference != nil {
		for count > 0 && r.catalog[count].GetSubtreeFirstIndex() > reference.GetEntryIndex() {
			count--
		}
	}
	return count, err
}

// isAbsent reports whether segment is unreadable, and more than f object stores list no shard of it.
func (o *Offline) isAbsent(segment *pb.Segment) bool {
	if _, err := ReadOffline(o, func(r *Reader) (*pb.SegmentHeader, error) { return r.loadHeader(segment) }); !errors.Is(err, ErrUnavailable) {
		return false
	}
	absentCount := 0
	return slices.ContainsFunc(o.stores, func(store *offlineStore) bool {
		if _, err := store.listDirectory(formatDirectoryKey(o.readers.env.Log.ID, segment.GetNumber())); err == nil && len(o.listShards(store, segment.GetNumber())) == 0 {
			absentCount++
		}
		return absentCount > o.votes.byzantineCount
	})
}

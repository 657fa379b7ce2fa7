package offline

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// listingTimeout is the time for which CheckEnd waits for further listings once it has t+1.
const listingTimeout = 5 * time.Second

// anchorSet holds the anchors of one object store, which may lie.
type anchorSet struct {
	Anchors    []storedAnchor
	redactions []*storage.Redactions
	// SealedCount is the number of segments that the store knows to be sealed.
	SealedCount uint64
}

// storedAnchor is an anchor with a normalized catalog.
type storedAnchor struct {
	*pb.ArchiveAnchor
	isSealed, hasChecksum bool
	// objectID is equal for one object that is read through several stores.
	objectID signing.Digest
	// epoch is that of the certificate, or 0 if the certificate is invalid.
	epoch uint64
}

// ReadAnchors returns the store's anchors, except those of an earlier epoch than a sealed one. In an adopted store, a predecessor
// may have forged them, and all epochs together can have more than f liars. No predecessor had a certificate of its successor's epoch.
func ReadAnchors(verifier *verify.Verifier, store *OfflineStore) (set anchorSet, errs []error) {
	anchors, errs := readStoredAnchors(verifier, store)
	var minEpoch uint64
	for _, anchor := range anchors {
		if anchor.isSealed {
			minEpoch = max(minEpoch, anchor.epoch)
		}
	}
	for _, anchor := range anchors {
		if anchor.epoch < minEpoch {
			continue
		}
		if anchor.isSealed {
			set.SealedCount = max(set.SealedCount, format.Catalog(anchor.GetCatalog()).GetSealedCount())
		}
		set.Anchors, set.redactions = append(set.Anchors, anchor), append(set.redactions, storage.NewRedactions(anchor.GetRedactions()))
	}
	return set, errs
}

// readStoredAnchors returns the readable anchors. An absent one is an error only if all are.
func readStoredAnchors(verifier *verify.Verifier, store *OfflineStore) (anchors []storedAnchor, errs []error) {
	logID := verifier.GetLatestEpoch().ID
	var absentErr error
	keys, err := store.listDirectory(format.FormatLogKey(logID))
	if err != nil {
		if errs = append(errs, fmt.Errorf("list %s: %w", format.FormatLogKey(logID), err)); store.isDown.Load() {
			return anchors, errs
		}
	}
	sealedKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return !strings.HasPrefix(key, format.FormatSealedAnchorPrefix(logID)) || path.Ext(key) != ""
	})
	for _, key := range slices.Concat(sealedKeys, []string{format.FormatAnchorKey(logID, 1), format.FormatAnchorKey(logID, 0)}) {
		var anchor *pb.ArchiveAnchor
		var hasChecksum bool
		encoded, err := retryRequest(store, func() ([]byte, error) { return store.Bucket.Get(key) })
		if err == nil {
			anchor, hasChecksum, err = format.DecodeAnchor(encoded)
		}
		if err == nil {
			err = verifier.AddEpochs(anchor.GetEpochs()...)
		}
		switch {
		case err == nil:
			anchor.Catalog = normalizeCatalog(anchor.GetCatalog())
			stored := storedAnchor{ArchiveAnchor: anchor, isSealed: slices.Contains(sealedKeys, key), hasChecksum: hasChecksum, objectID: signing.Hash("anchor", []byte(key), encoded)}
			if verifier.VerifyCheckpoint(anchor.GetCertificate()) == nil {
				stored.epoch = anchor.GetCertificate().GetHeader().GetEpoch()
			}
			anchors = append(anchors, stored)
		case errors.Is(err, fs.ErrNotExist):
			absentErr = fmt.Errorf("read %s: %w", key, err)
		case store.isDown.Load():
			return anchors, append(errs, fmt.Errorf("read %s: %w", key, err))
		default:
			errs = append(errs, fmt.Errorf("read %s: %w", key, err))
		}
	}
	if len(anchors)+len(errs) == 0 {
		errs = append(errs, absentErr)
	}
	return anchors, errs
}

// normalizeCatalog makes the catalogs from before and after the seal of their last segment equal, except for retention.
func normalizeCatalog(catalog format.Catalog) format.Catalog {
	last := catalog.GetLast()
	if last != nil {
		last.SealedAtMs, last.SealedAtSteadyClockMs = 0, 0
	}
	return slices.DeleteFunc(catalog, func(segment *pb.Segment) bool {
		return segment != last && segment.GetNumber() >= last.GetSubtreeFirstNumber()
	})
}

// hasCatalog reports whether the anchor's catalog ends with catalog.
func (a storedAnchor) hasCatalog(catalog format.Catalog) bool {
	suffix := a.GetCatalog()[max(len(a.GetCatalog())-len(catalog), 0):]
	return slices.EqualFunc(suffix, catalog, func(a, b *pb.Segment) bool { return proto.Equal(a, b) })
}

// anchorVotes holds the anchors of all object stores. What more than byzantineCount of them state is true.
type anchorVotes struct {
	sets           []anchorSet
	byzantineCount int
}

func (v anchorVotes) isConfirmed(isStated func(anchorSet) bool) bool {
	return len(v.sets)-len(slices.DeleteFunc(slices.Clone(v.sets), isStated)) > v.byzantineCount
}

// hasIntactStatement reports whether isStated holds for an anchor with a checksum, or for two objects without one.
// A damaged disk is not one of the f liars, so one object without a checksum proves nothing even if f is 0.
func (v anchorVotes) hasIntactStatement(isStated func(storedAnchor) bool) bool {
	objectIDs := map[signing.Digest]bool{}
	for _, set := range v.sets {
		for _, anchor := range set.Anchors {
			if !isStated(anchor) {
				continue
			}
			if objectIDs[anchor.objectID] = true; anchor.hasChecksum || len(objectIDs) > 1 {
				return true
			}
		}
	}
	return false
}

func (v anchorVotes) isConfirmedAndIntact(isStated func(storedAnchor) bool) bool {
	return v.isConfirmed(func(set anchorSet) bool { return slices.ContainsFunc(set.Anchors, isStated) }) && v.hasIntactStatement(isStated)
}

// findConfirmedMax returns the highest value that the intact catalogs of more than f object stores reach.
func (v anchorVotes) findConfirmedMax(getValue func(format.Catalog) uint64) (highest uint64) {
	for _, set := range v.sets {
		for _, anchor := range set.Anchors {
			value := getValue(anchor.GetCatalog())
			if value > highest && v.isConfirmedAndIntact(func(other storedAnchor) bool { return getValue(other.GetCatalog()) >= value }) {
				highest = value
			}
		}
	}
	return highest
}

func getFirstNumber(catalog format.Catalog) uint64 {
	number, _ := catalog.GetFirstRetained()
	return number
}

func getFirstIndex(catalog format.Catalog) uint64 {
	_, index := catalog.GetFirstRetained()
	return index
}

// listFirstNumbers returns the confirmed first retained segment, and then in ascending order the later ones that any anchor has.
func (v anchorVotes) listFirstNumbers() []uint64 {
	numbers := []uint64{v.findConfirmedMax(getFirstNumber)}
	for _, set := range v.sets {
		for _, anchor := range set.Anchors {
			numbers = append(numbers, max(numbers[0], getFirstNumber(anchor.GetCatalog())))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(numbers)))
}

// anchorCandidate is an anchor that lacks the segments below the first to recover.
type anchorCandidate struct {
	anchor *pb.ArchiveAnchor
	// isConfirmed is set if more than f object stores have the catalog.
	isConfirmed bool
	// needsTrailers is set unless the catalog is confirmed and intact.
	needsTrailers bool
}

// listCandidates returns the anchors for a recovery from segment firstNumber, sorted latest first. If a catalog is
// confirmed and intact, the confirmed ones precede the others. That includes those that need trailers: the anchors of
// the last segment can be identical in all stores, and then count as one object.
func (v anchorVotes) listCandidates(firstNumber uint64) (candidates []anchorCandidate) {
	hasIntactCatalog := false
	for _, set := range v.sets {
		for _, stored := range set.Anchors {
			anchor := proto.CloneOf(stored.ArchiveAnchor)
			catalog := slices.DeleteFunc(anchor.GetCatalog(), func(segment *pb.Segment) bool {
				return segment.GetNumber() < firstNumber
			})
			if len(catalog) == 0 || getFirstNumber(catalog) > firstNumber {
				continue
			}
			anchor.Catalog = catalog
			isStated := func(other storedAnchor) bool { return other.hasCatalog(catalog) }
			isConfirmed := v.isConfirmed(func(set anchorSet) bool { return slices.ContainsFunc(set.Anchors, isStated) })
			needsTrailers := !isConfirmed || !v.hasIntactStatement(isStated)
			candidates = append(candidates, anchorCandidate{anchor, isConfirmed, needsTrailers})
			hasIntactCatalog = hasIntactCatalog || !needsTrailers
		}
	}
	getSealedCount := func(c anchorCandidate) uint64 { return format.Catalog(c.anchor.GetCatalog()).GetSealedCount() }
	slices.SortStableFunc(candidates, func(a, b anchorCandidate) int {
		return cmp.Or(
			compareTrueFirst(hasIntactCatalog && a.isConfirmed, hasIntactCatalog && b.isConfirmed),
			cmp.Compare(getSealedCount(b), getSealedCount(a)),
			compareTrueFirst(!a.needsTrailers, !b.needsTrailers),
		)
	})
	return candidates
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// isConfirmedByTrailers reports whether the catalog has no gap, and more than f object stores have each of its records
// in a trailer. Unlike anchors, trailers are not replaced as the log grows.
func (o *Archive) isConfirmedByTrailers() bool {
	catalog := o.readers.Env.GetCatalog()
	nextNumber, _ := catalog.GetFirstRetained()
	for _, segment := range catalog {
		if segment.GetSubtreeFirstNumber() != nextNumber {
			return false
		}
		if !o.hasConfirmedTrailer(segment) {
			return false
		}
		nextNumber = segment.GetNumber() + 1
	}
	return true
}

func (o *Archive) hasTrailer(store *OfflineStore, segment *pb.Segment) bool {
	logID := o.readers.Env.Log.ID
	layout, err := o.readers.Env.GetLayout(segment)
	if err != nil {
		return false
	}
	keys, _ := store.listDirectory(format.FormatDirectoryKey(logID, segment.GetNumber())) // A store that fails confirms nothing.
	for layout.ShardIndex = range layout.GetShardCount() {
		if key := format.FormatObjectKey(logID, segment.GetNumber(), format.GetHeaderRoot(segment), layout.ShardIndex); slices.Contains(keys, key) {
			trailer := layout.EncodeTrailer(logID, segment)
			stored, err := retryRequest(store, func() ([]byte, error) {
				return store.Bucket.GetRange(key, layout.GetRowsSize(segment), uint64(len(trailer)))
			})
			if err == nil && bytes.Equal(stored, trailer) {
				return true
			}
		}
	}
	return false
}

// CheckStart returns an error if GetIndexRange omits an entry from firstIndex on whose deletion too few object stores record.
func (o *Archive) CheckStart(firstIndex uint64) error {
	firstIndex = max(firstIndex, o.votes.findConfirmedMax(getFirstIndex))
	if archivedFirst, _ := o.GetIndexRange(); firstIndex < archivedFirst {
		return fmt.Errorf("the entries from index %d to %d are not recovered: too few of these object stores have their shards, or record that retention has deleted them", firstIndex, archivedFirst-1)
	}
	return nil
}

// CheckEnd returns an error if more than f object stores show a segment after GetIndexRange that may have been sealed.
func (o *Archive) CheckEnd() error {
	catalog, committee, byzantineCount := o.readers.Env.GetCatalog(), o.readers.Env.Log.Committee, o.votes.byzantineCount
	nextNumber := catalog.GetSealedCount()
	listings, timeout := make(chan segmentListing, len(o.stores)), (<-chan time.Time)(nil)
	for _, store := range o.stores {
		go func() { listings <- o.listSegments(store, nextNumber) }()
	}
	var holderCount, nonHolderCount int
	for answerCount, isOverdue := 0, false; answerCount < len(o.stores) && !isOverdue; answerCount++ {
		if timeout == nil && holderCount+nonHolderCount > committee.GetFaultTolerance() {
			timeout = time.After(listingTimeout)
		}
		select {
		case <-timeout:
			isOverdue = true
		case listed := <-listings:
			if listed.hasNext {
				holderCount++
			} else if listed.hasLast {
				nonHolderCount++
			}
		}
	}
	mayBeSealed := nonHolderCount <= committee.GetSize()-committee.GetQuorumSize()+byzantineCount
	if holderCount > byzantineCount && mayBeSealed || o.votes.isConfirmed(func(set anchorSet) bool { return set.SealedCount > nextNumber }) {
		return fmt.Errorf("any entries from index %d on are not recovered: segment %d was uploaded, but too few of these object stores have its anchor or its shards",
			catalog.GetEnd().Index, nextNumber)
	}
	return nil
}

// segmentListing tells whether an object store has its shard of the last recovered segment, and of the next.
type segmentListing struct{ hasLast, hasNext bool }

// listSegments lets each copy of a shared store stand for one of its validators.
func (o *Archive) listSegments(store *OfflineStore, nextNumber uint64) segmentListing {
	last, next := o.listShards(store, nextNumber-1), o.listShards(store, nextNumber)
	if len(last) > 1 && len(next) < len(last) {
		return segmentListing{true, slices.Contains(next, last[store.index%len(last)])}
	}
	return segmentListing{len(last) > 0, len(next) > 0}
}

// listShards returns the shard indexes in the keys of a segment's objects, without temporary files.
func (o *Archive) listShards(store *OfflineStore, number uint64) (shardIndexes []string) {
	logID := o.readers.Env.Log.ID
	keys, _ := store.listDirectory(format.FormatDirectoryKey(logID, number)) // A store that fails is no evidence either way.
	prefix := format.FormatSegmentPrefix(logID, number)
	for _, key := range keys {
		if _, shardIndex, isShard := strings.Cut(key, "-shard-"); isShard && strings.HasPrefix(key, prefix) && !strings.Contains(shardIndex, ".") {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	return shardIndexes
}

// hasConfirmedTrailer reports whether hasTrailer holds for more than f stores.
func (o *Archive) hasConfirmedTrailer(segment *pb.Segment) bool {
	type trailerResult struct {
		store   *OfflineStore
		isFound bool
	}
	results, outstanding := make(chan trailerResult, len(o.stores)), slices.Clone(o.stores)
	for _, store := range o.stores {
		go func() { results <- trailerResult{store, o.hasTrailer(store, segment)} }()
	}
	missingCount := o.votes.byzantineCount + 1
	for startedAt := time.Now(); missingCount > 0 && len(outstanding) > 0; {
		select {
		case result := <-results:
			if outstanding = slices.DeleteFunc(outstanding, func(store *OfflineStore) bool { return store == result.store }); result.isFound {
				missingCount--
			}
		case <-time.After(offlineHedgeDelay):
			if o.abandonStores(outstanding, time.Since(startedAt)) {
				return false
			}
		}
	}
	return missingCount == 0
}

package archive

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

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// listingTimeout is the time for which CheckEnd waits for further listings once it has t+1.
const listingTimeout = 5 * time.Second

// anchorSet holds the anchors of one object store, which may lie.
type anchorSet struct {
	anchors    []*pb.ArchiveAnchor
	redactions []*storage.Redactions
	// sealedCount is the number of segments that the store knows to be sealed.
	sealedCount uint64
}

// readAnchors returns the readable anchors with normalized catalogs. An absent one is an error only if all are.
func readAnchors(verifier *verify.Verifier, store *offlineStore) (set anchorSet, errs []error) {
	logID := verifier.GetLatestEpoch().ID
	var absentErr error
	keys, err := store.listDirectory(formatLogKey(logID))
	if err != nil {
		if errs = append(errs, fmt.Errorf("list %s: %w", formatLogKey(logID), err)); store.isDown.Load() {
			return set, errs
		}
	}
	sealedKeys := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return !strings.HasPrefix(key, formatSealedAnchorPrefix(logID)) || path.Ext(key) != ""
	})
	for _, key := range slices.Concat(sealedKeys, []string{formatAnchorKey(logID, 1), formatAnchorKey(logID, 0)}) {
		anchor := &pb.ArchiveAnchor{}
		encoded, err := retryRequest(store, func() ([]byte, error) { return store.bucket.Get(key) })
		if err == nil {
			err = cmp.Or(signing.Unmarshal(encoded, anchor), verifier.AddEpochs(anchor.GetEpochs()...))
		}
		switch {
		case err == nil:
			if anchor.Catalog = normalizeCatalog(anchor.GetCatalog()); slices.Contains(sealedKeys, key) {
				set.sealedCount = max(set.sealedCount, Catalog(anchor.GetCatalog()).getSealedCount())
			}
			set.anchors, set.redactions = append(set.anchors, anchor), append(set.redactions, storage.NewRedactions(anchor.GetRedactions()))
		case errors.Is(err, fs.ErrNotExist):
			absentErr = fmt.Errorf("read %s: %w", key, err)
		case store.isDown.Load():
			return set, append(errs, fmt.Errorf("read %s: %w", key, err))
		default:
			errs = append(errs, fmt.Errorf("read %s: %w", key, err))
		}
	}
	if len(set.anchors)+len(errs) == 0 {
		errs = append(errs, absentErr)
	}
	return set, errs
}

// normalizeCatalog makes the catalogs from before and after the seal of their last segment equal, except for retention.
func normalizeCatalog(catalog Catalog) Catalog {
	last := catalog.getLast()
	if last != nil {
		last.SealedAtMs, last.SealedAtSteadyClockMs = 0, 0
	}
	return slices.DeleteFunc(catalog, func(segment *pb.Segment) bool {
		return segment != last && segment.GetNumber() >= last.GetSubtreeFirstNumber()
	})
}

// hasCatalog reports whether the catalog of an anchor ends with catalog.
func (s anchorSet) hasCatalog(catalog Catalog) bool {
	return slices.ContainsFunc(s.anchors, func(anchor *pb.ArchiveAnchor) bool {
		suffix := anchor.GetCatalog()[max(len(anchor.GetCatalog())-len(catalog), 0):]
		return slices.EqualFunc(suffix, catalog, func(a, b *pb.Segment) bool { return proto.Equal(a, b) })
	})
}

// anchorVotes holds the anchors of all object stores. What more than byzantineCount of them state is true.
type anchorVotes struct {
	sets           []anchorSet
	byzantineCount int
}

func (v anchorVotes) isConfirmed(isStated func(anchorSet) bool) bool {
	return len(v.sets)-len(slices.DeleteFunc(slices.Clone(v.sets), isStated)) > v.byzantineCount
}

// findConfirmedMax returns the highest value that the catalogs of more than f object stores reach.
func (v anchorVotes) findConfirmedMax(getValue func(Catalog) uint64) uint64 {
	values := make([]uint64, max(len(v.sets), v.byzantineCount+1))
	for index, set := range v.sets {
		for _, anchor := range set.anchors {
			values[index] = max(values[index], getValue(anchor.GetCatalog()))
		}
	}
	slices.Sort(values)
	return values[len(values)-1-v.byzantineCount]
}

// listCandidates returns the anchors whose catalog is confirmed, or else the others. They are sorted latest first,
// and lack the segments that retention has deleted.
func (v anchorVotes) listCandidates(isConfirmed bool) (candidates []*pb.ArchiveAnchor) {
	getFirstNumber := func(catalog Catalog) uint64 { number, _ := catalog.getFirstRetained(); return number }
	firstNumber := v.findConfirmedMax(getFirstNumber)
	for _, set := range v.sets {
		for _, anchor := range set.anchors {
			anchor = proto.CloneOf(anchor)
			catalog := slices.DeleteFunc(anchor.GetCatalog(), func(segment *pb.Segment) bool { return segment.GetNumber() < firstNumber })
			if len(catalog) > 0 && getFirstNumber(catalog) <= firstNumber && v.isConfirmed(func(other anchorSet) bool { return other.hasCatalog(catalog) }) == isConfirmed {
				anchor.Catalog, candidates = catalog, append(candidates, anchor)
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b *pb.ArchiveAnchor) int {
		return cmp.Compare(Catalog(b.GetCatalog()).getSealedCount(), Catalog(a.GetCatalog()).getSealedCount())
	})
	return candidates
}

// isConfirmedByTrailers reports whether the catalog has no gap, and more than f object stores have each of its records
// in a trailer. Unlike anchors, trailers are not replaced as the log grows.
func (o *Offline) isConfirmedByTrailers() bool {
	catalog := o.readers.env.getCatalog()
	nextNumber, _ := catalog.getFirstRetained()
	for _, segment := range catalog {
		if segment.GetSubtreeFirstNumber() != nextNumber {
			return false
		}
		results := make(chan bool, len(o.stores))
		for _, store := range o.stores {
			go func() { results <- o.hasTrailer(store, segment) }()
		}
		missingCount := o.votes.byzantineCount + 1
		for answerCount := 0; answerCount < len(o.stores) && missingCount > 0; answerCount++ {
			if <-results {
				missingCount--
			}
		}
		if missingCount > 0 {
			return false
		}
		nextNumber = segment.GetNumber() + 1
	}
	return true
}

func (o *Offline) hasTrailer(store *offlineStore, segment *pb.Segment) bool {
	logID := o.readers.env.Log.ID
	layout, err := o.readers.env.getLayout(segment)
	if err != nil {
		return false
	}
	keys, _ := store.listDirectory(formatDirectoryKey(logID, segment.GetNumber())) // A store that fails confirms nothing.
	for layout.shardIndex = range layout.GetShardCount() {
		if key := formatObjectKey(logID, segment.GetNumber(), getHeaderRoot(segment), layout.shardIndex); slices.Contains(keys, key) {
			trailer := layout.encodeTrailer(logID, segment)
			stored, err := retryRequest(store, func() ([]byte, error) {
				return store.bucket.GetRange(key, layout.getRowsSize(segment), uint64(len(trailer)))
			})
			if err == nil && bytes.Equal(stored, trailer) {
				return true
			}
		}
	}
	return false
}

// CheckEnd returns an error if more than f object stores show a segment after GetIndexRange that may have been sealed.
func (o *Offline) CheckEnd() error {
	catalog, committee, byzantineCount := o.readers.env.getCatalog(), o.readers.env.Log.Committee, o.votes.byzantineCount
	nextNumber := catalog.getSealedCount()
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
	if holderCount > byzantineCount && mayBeSealed || o.votes.isConfirmed(func(set anchorSet) bool { return set.sealedCount > nextNumber }) {
		return fmt.Errorf("any entries from index %d on are not recovered: segment %d was uploaded, but too few of these object stores have its anchor or its shards",
			catalog.GetEnd().Index, nextNumber)
	}
	return nil
}

// segmentListing tells whether an object store has its shard of the last recovered segment, and of the next.
type segmentListing struct{ hasLast, hasNext bool }

// listSegments lets each copy of a shared store stand for one of its validators.
func (o *Offline) listSegments(store *offlineStore, nextNumber uint64) segmentListing {
	last, next := o.listShards(store, nextNumber-1), o.listShards(store, nextNumber)
	if len(last) > 1 && len(next) < len(last) {
		return segmentListing{true, slices.Contains(next, last[store.index%len(last)])}
	}
	return segmentListing{len(last) > 0, len(next) > 0}
}

// listShards returns the shard indexes in the keys of a segment's objects, without temporary files.
func (o *Offline) listShards(store *offlineStore, number uint64) (shardIndexes []string) {
	logID := o.readers.env.Log.ID
	keys, _ := store.listDirectory(formatDirectoryKey(logID, number)) // A store that fails is no evidence either way.
	prefix := formatSegmentPrefix(logID, number)
	for _, key := range keys {
		if _, shardIndex, isShard := strings.Cut(key, "-shard-"); isShard && strings.HasPrefix(key, prefix) && !strings.Contains(shardIndex, ".") {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	return shardIndexes
}

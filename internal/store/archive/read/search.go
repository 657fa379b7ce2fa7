package read

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// One call of Search examines at most this much.
const (
	maxSearchedSegments = 16
	maxSearchedStripes  = 32
	maxScannedEntries   = 4096
	// maxCandidateDistance bounds the entries that one read of candidates spans.
	maxCandidateDistance = 512
)

// SearchResult is the outcome of examining the entries from some index to NextIndex.
type SearchResult struct {
	Indexes   []uint64
	NextIndex uint64
	// ScannedBytes is the size of the entries that were decoded.
	ScannedBytes int
}

type searcher struct {
	*Reader
	SearchResult
	query    *pb.SearchQuery
	keys     [][]byte
	endIndex uint64
	maxCount int
}

// Search returns up to maxCount matches among a bounded number of the entries from firstIndex to endIndex.
// It skips what retention has deleted.
func (r *Reader) Search(query *pb.SearchQuery, firstIndex, endIndex uint64, maxCount int) (SearchResult, error) {
	s := r.newSearcher(query, firstIndex, endIndex, maxCount)
	if !r.isSealed(s.NextIndex) {
		return r.SearchLocally(query, s.NextIndex, endIndex, maxCount)
	}
	err := s.searchSealed(index.NewQuery(query))
	s.NextIndex = min(s.NextIndex, s.endIndex)
	return s.SearchResult, err
}

// searchSealed scans only if the search index has no answer for the entry at s.NextIndex.
func (s *searcher) searchSealed(query index.Query) error {
	// For a selective query, a lookup in some needless runs costs less than a walk through the catalog.
	if err := s.skipOlderSegments(!query.IsSelective()); err != nil {
		return err
	}
	startIndex := s.NextIndex
	if err := s.searchIndex(query); err != nil || s.NextIndex > startIndex || s.isDone() {
		return err
	}
	if err := s.skipOlderSegments(true); err != nil {
		return err
	}
	return s.scanSegments()
}

// skipOlderSegments skips the subtrees of the catalog that precede the query's time range and, if readsHeaders is set, all such segments.
func (s *searcher) skipOlderSegments(readsHeaders bool) error {
	if s.query.GetFirstTimeMs() == 0 {
		return nil
	}
	isReached := func(segment *pb.Segment) bool {
		return segment.GetEndIndex() > s.NextIndex && s.mayReachRange(segment.GetEndIndex(), segment.GetEndTimeMs())
	}
	if position := slices.IndexFunc(s.Catalog, isReached); position >= 0 && !readsHeaders {
		s.NextIndex = max(s.NextIndex, s.Catalog[position].GetSubtreeFirstIndex())
		return nil
	}
	firstIndex, err := s.FindFirstIndex(isReached)
	if err == nil {
		s.NextIndex = max(s.NextIndex, firstIndex)
	}
	return err
}

func (s *searcher) scanSegments() (firstErr error) {
	stripeBudget := maxSearchedStripes
	for range maxSearchedSegments { // The loop goes on after an error, so that all missing units are fetched at once.
		if s.isDone() || !s.isSealed(s.NextIndex) || stripeBudget == 0 {
			break
		}
		segment, err := s.FindSegmentByIndex(s.NextIndex)
		if err != nil {
			return cmp.Or(firstErr, err)
		}
		firstErr = cmp.Or(firstErr, s.searchSegment(segment, &stripeBudget))
	}
	return firstErr
}

// GetFirstRetainedIndex returns the index from which retention has kept all entries and what they depend on.
func (r *Reader) GetFirstRetainedIndex() uint64 {
	_, index := r.Catalog.GetFirstRetained()
	return max(index, r.Env.FirstCompleteIndex.Load(), r.Env.LaterAnchor.FirstIndex.Load())
}

// newSearcher ends the search at the next correction of ledger time, so that the times of its entries do not decrease.
func (r *Reader) newSearcher(query *pb.SearchQuery, firstIndex, endIndex uint64, maxCount int) *searcher {
	firstIndex = min(max(firstIndex, r.GetFirstRetainedIndex()), endIndex)
	for _, index := range *r.factory.CorrectionIndexes.Load() {
		if index > firstIndex {
			endIndex = min(endIndex, index)
		}
	}
	return &searcher{
		Reader: r, SearchResult: SearchResult{NextIndex: firstIndex},
		query: query, keys: search.ListQueryKeys(query), endIndex: endIndex, maxCount: maxCount,
	}
}

func (s *searcher) isDone() bool { return s.NextIndex >= s.endIndex || len(s.Indexes) >= s.maxCount }

// mayReachRange reports whether a segment or a stripe with this end can have an entry that is not too old for the query.
func (s *searcher) mayReachRange(endIndex uint64, endTimeMs int64) bool {
	return endTimeMs >= s.query.GetFirstTimeMs() || endIndex > s.endIndex
}

func (s *searcher) isAfterRange(timeMs int64) bool {
	return timeMs >= cmp.Or(s.query.GetEndTimeMs(), math.MaxInt64)
}

// loadFilters returns nil if the filters exceed the limits of a unit. The search then scans every stripe.
func (s *searcher) loadFilters(unit format.Run) (*pb.StripeFilters, error) {
	layout, err := s.Env.GetLayout(unit.Segment)
	if err != nil || layout.GetRunSize(unit) > s.Env.GetMaxReadLength() || unit.Encodings[0].GetPackedSize() > format.MaxUnitBytes {
		return nil, err
	}
	filters, err := loadUnit(s.Reader, s.factory.Caches.filters, unit, unpackInto)
	if errors.Is(err, format.ErrOversizedUnit) {
		err = nil
	}
	return filters, err
}

func (s *searcher) searchSegment(segment *pb.Segment, stripeBudget *int) (firstErr error) {
	header, err := s.LoadHeader(segment)
	var filters *pb.StripeFilters
	if err == nil {
		filters, err = s.loadFilters(format.MakeUnitRun(segment, header.GetFilters()))
	}
	if err != nil {
		s.NextIndex = segment.GetEndIndex()
		return err
	}
	for position, stripe := range header.GetEntryStripes() {
		if s.isDone() || *stripeBudget == 0 {
			break
		} else if stripe.GetEndIndex() <= s.NextIndex {
			continue
		}
		lacksKey := func(key []byte) bool {
			return filters != nil && !format.FilterPolicy.MayContain(pebble.TableFilter, filters.GetFilters()[position], key)
		}
		if s.mayReachRange(stripe.GetEndIndex(), stripe.GetEndTimeMs()) && !slices.ContainsFunc(s.keys, lacksKey) {
			*stripeBudget--
			content, err := s.loadEntryStripe(segment, stripe)
			if err == nil {
				err = s.scanEntries(content.Entries[s.NextIndex-content.FirstIndex:])
			}
			if firstErr = cmp.Or(firstErr, err); s.isDone() {
				break
			}
		}
		if s.NextIndex = stripe.GetEndIndex(); s.isAfterRange(stripe.GetEndTimeMs()) {
			s.NextIndex = s.endIndex
		}
	}
	return firstErr
}

// scanEntries examines the entries from s.NextIndex on.
func (s *searcher) scanEntries(entries [][]byte) error {
	for _, encoded := range entries {
		entry, err := format.DecodeEntry(encoded)
		if err != nil {
			return err
		}
		if s.ScannedBytes += len(encoded); s.isAfterRange(entry.GetLedgerTimeMs()) {
			s.NextIndex = s.endIndex
		}
		if s.isDone() {
			break
		}
		if search.Matches(s.query, entry) {
			s.Indexes = append(s.Indexes, s.NextIndex)
		}
		s.NextIndex++
	}
	return nil
}

// SearchLocally is Search without the archive. It scans the store, and so also works while the object stores are down.
func (r *Reader) SearchLocally(query *pb.SearchQuery, firstIndex, endIndex uint64, maxCount int) (SearchResult, error) {
	s := r.newSearcher(query, firstIndex, endIndex, maxCount)
	var searchErr error
	if query.GetFirstTimeMs() != 0 {
		s.NextIndex += uint64(sort.Search(int(s.endIndex-s.NextIndex), func(offset int) bool {
			entry, err := r.GetEntry(s.NextIndex + uint64(offset))
			searchErr = cmp.Or(searchErr, err)
			return err != nil || entry.GetLedgerTimeMs() >= query.GetFirstTimeMs()
		}))
	}
	if searchErr != nil || s.isDone() {
		return s.SearchResult, searchErr
	}
	encoded, err := r.Env.Store.GetEntries(s.NextIndex, min(maxScannedEntries, s.endIndex-s.NextIndex), maxScannedEntries<<10)
	if err == nil {
		err = s.scanEntries(encoded)
	}
	return s.SearchResult, err
}

// FindIndexed answers a query for one proposal or resolution from the store's index, if it has the entry.
// Otherwise it returns the end of the entries that the index does not cover.
func (r *Reader) FindIndexed(query *pb.SearchQuery, logSize uint64) (index uint64, isFound bool, err error) {
	_, hadGap := r.Env.Store.GetEntryGap()
	switch id, idErr := signing.DecodeDigest(query.GetProposalId()); {
	case idErr == nil:
		index, err = r.Env.Store.FindProposal(id)
	case query.ResolutionOf != nil:
		index, err = r.Env.Store.FindKey(signing.HashResolutionKey(query.GetResolutionOf()))
	case query.LabelOf != nil:
		index, err = r.Env.Store.FindKey(signing.HashActionKey(&pb.Action{Body: &pb.Action_Label{Label: &pb.AuditLabel{EntryIndex: query.GetLabelOf()}}}))
	default:
		return logSize, false, nil
	}
	if err != nil && !errors.Is(err, storage.ErrNotFound) {
		return 0, false, err
	} else if err == nil && index < logSize {
		return index, true, nil
	}
	if _, hasGap := r.Env.Store.GetEntryGap(); hadGap || hasGap {
		return logSize, false, nil
	}
	return min(r.Env.Store.GetLowWatermark().Index, logSize), false, nil
}

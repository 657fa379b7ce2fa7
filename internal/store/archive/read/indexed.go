package read

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/index"
)

type lookupKey struct {
	query   index.Query
	entries format.NumberRange
}

// searchIndex advances s.NextIndex only over entries for which a lookup has succeeded. It stops at the first that has failed.
func (s *searcher) searchIndex(query index.Query) error {
	key := lookupKey{query, format.NumberRange{First: s.NextIndex, End: min(s.endIndex, s.Catalog.GetEnd().Index)}}
	lookups, hasRun := s.lookups[key]
	if !hasRun {
		s.missingLookups = s.factory.Index.PlanLookups(query, key.entries)
		if s.lookups == nil {
			s.lookups = map[lookupKey][]*index.Lookup{}
		}
		s.lookups[key] = s.missingLookups
	}
	if len(s.missingLookups) > 0 {
		return ErrNotFetched
	}
	candidates, endIndex := index.JoinResults(lookups, key.entries)
	return s.examineCandidates(candidates, endIndex)
}

// examineCandidates requires that no other entry from s.NextIndex to endIndex can match.
func (s *searcher) examineCandidates(candidates []uint64, endIndex uint64) (firstErr error) {
	// The loop goes on after an error, so that all missing units are fetched at once.
	for readCount := 0; len(candidates) > 0; readCount++ {
		first := candidates[0]
		if s.NextIndex = first; readCount == maxBatchStripes {
			return firstErr
		}
		nearCount, _ := slices.BinarySearch(candidates, first+maxCandidateDistance)
		entries, readEnd, err := s.readStripe(first, candidates[nearCount-1]+1, format.MaxEntryStripeBytes)
		for ; len(candidates) > 0 && candidates[0] < readEnd; candidates = candidates[1:] {
			if s.NextIndex = candidates[0]; err == nil {
				err = s.scanEntries(entries[candidates[0]-first:][:1])
			}
			if firstErr = cmp.Or(firstErr, err); s.isDone() {
				return firstErr
			}
		}
	}
	s.NextIndex = max(s.NextIndex, endIndex)
	return firstErr
}

// readStripe returns the entries from first to readEnd, which is at most end. With ErrNotFetched,
// readEnd is the end of the entries that are known to await the same unit.
func (r *Reader) readStripe(first, end uint64, maxBytes int) (entries [][]byte, readEnd uint64, err error) {
	entries, err = r.GetEntries(first, end-first, maxBytes)
	if readEnd = first + uint64(len(entries)); errors.Is(err, ErrNotFetched) {
		segment, _ := r.FindSegmentByIndex(first)
		_, stripe, _ := r.locateEntryStripe(first)
		readEnd = cmp.Or(stripe.GetEndIndex(), segment.GetEndIndex())
	}
	return entries, max(min(readEnd, end), first+1), err
}

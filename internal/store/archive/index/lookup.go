package index

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

const (
	maxCandidates = 4096
	// Up to minFilteredCandidates candidates are cheaper to read than to look up under further terms.
	minFilteredCandidates = 2
	// maxTermRequests bounds the requests for each term after the first.
	maxTermRequests = 8
	// With more than maxPrefixEntriesPerSegment matches, nearly every stripe has one, and a scan is faster.
	maxPrefixEntriesPerSegment = 128
	prefixReadBytes            = 512 << 10
)

// candidates holds every entry that can match, from the start of a lookup to endIndex, in ascending order.
// The zero value covers no entry.
type candidates struct {
	indexes  []uint64
	endIndex uint64
}

func (c candidates) truncateTo(count int) candidates {
	if len(c.indexes) <= count {
		return c
	}
	return candidates{slices.Clone(c.indexes[:count]), c.indexes[count]}
}

// Lookup is the search of one run, from firstIndex on.
type Lookup struct {
	run        *run
	query      Query
	firstIndex uint64
	result     candidates
}

// JoinResults returns the entries that can match from entries.First to endIndex, given the finished lookups of PlanLookups.
func JoinResults(lookups []*Lookup, entries format.NumberRange) (indexes []uint64, endIndex uint64) {
	endIndex = entries.First
	for _, lookup := range lookups {
		if lookup.firstIndex != endIndex || lookup.result.endIndex <= endIndex {
			break
		}
		indexes, endIndex = append(indexes, lookup.result.indexes...), min(lookup.result.endIndex, entries.End)
	}
	count, _ := slices.BinarySearch(indexes, endIndex)
	return indexes[:count], endIndex
}

// findCandidates blocks. failedPosition is the table whose read has failed, or -1.
func (l *Lookup) findCandidates(bucket objectstore.Bucket, cache tableCache) (found candidates, failedPosition int) {
	for _, term := range l.query.terms {
		isFirst := found.endIndex == 0
		if term == "" || !isFirst && len(found.indexes) <= minFilteredCandidates {
			break
		}
		c := &cursor{bucket: bucket, cache: cache.restrictTo(l.run), run: l.run}
		switch {
		case isFirst && isPrefix(term):
			found = c.collectPrefix(term, l.firstIndex)
		case isFirst && term[0] == domainTag:
			found = c.collectDomain(term, l.firstIndex)
		case isFirst:
			found = c.collectTerm(term, l.firstIndex)
		case !isPrefix(term) && term[0] != domainTag:
			found = c.filterByTerm(term, found)
		}
		if c.closeTable(); c.err != nil {
			return candidates{}, c.position
		}
	}
	return found, -1
}

func (c *cursor) collectTerm(term string, firstIndex uint64) candidates {
	found := candidates{endIndex: c.run.entries.End}
	for c.seekEntry(term, firstIndex); string(c.getTerm()) == term && len(found.indexes) <= maxCandidates; c.advanceRow() {
		found.indexes = append(found.indexes, c.getIndexesFrom(firstIndex)...)
	}
	return found.truncateTo(maxCandidates)
}

// collectDomain adds the entries without a domain, such as resolutions, which can match every domain.
func (c *cursor) collectDomain(term string, firstIndex uint64) candidates {
	named := c.collectTerm(term, firstIndex)
	if c.err != nil {
		return candidates{}
	}
	unnamed := c.collectTerm(makeTerm([]byte{domainTag}), firstIndex)
	indexes, endIndex := slices.Concat(named.indexes, unnamed.indexes), min(named.endIndex, unnamed.endIndex)
	slices.Sort(indexes)
	count, _ := slices.BinarySearch(indexes, endIndex)
	return candidates{indexes[:count], endIndex}.truncateTo(maxCandidates)
}

// collectPrefix must read all rows of prefix, because they are not in the order of the log. It covers no entry if they are too many.
func (c *cursor) collectPrefix(prefix string, firstIndex uint64) candidates {
	start := []byte(prefix)
	if next := c.run.findTable(prefix) + 1; next < len(c.run.tables) && bytes.HasPrefix([]byte(c.run.tables[next].lastKey), start) && next+1 < len(c.run.tables) {
		return candidates{} // The rows fill a whole table.
	}
	found, remainingCount := candidates{endIndex: c.run.entries.End}, int(countNumbers(c.run.segments))*maxPrefixEntriesPerSegment
	c.minReadBytes = prefixReadBytes
	for c.seekKey(start); bytes.HasPrefix(c.getTerm(), start); c.advanceRow() {
		if remainingCount -= len(c.indexes); remainingCount < 0 {
			return candidates{}
		}
		for _, index := range c.getIndexesFrom(firstIndex) {
			if index < found.endIndex {
				found.indexes = append(found.indexes, index)
			}
		}
		if len(found.indexes) > 2*maxCandidates {
			slices.Sort(found.indexes)
			found = found.truncateTo(maxCandidates)
		}
	}
	slices.Sort(found.indexes)
	return found.truncateTo(maxCandidates)
}

func (c *cursor) filterByTerm(term string, unfiltered candidates) candidates {
	found := candidates{endIndex: unfiltered.endIndex}
	for position, index := range unfiltered.indexes {
		if position == 0 || len(c.getIndexesFrom(index)) == 0 {
			if c.countRequests() >= maxTermRequests {
				return candidates{found.indexes, index}
			}
			if c.seekEntry(term, index); string(c.getTerm()) != term {
				return candidates{found.indexes, c.run.entries.End}
			}
		}
		if c.getIndexesFrom(index)[0] == index {
			found.indexes = append(found.indexes, index)
		}
	}
	return found
}

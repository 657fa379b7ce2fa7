package ledger

import (
	"bytes"
	"sync"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These size the memory of a new citationTable.
const (
	typicalCitationCount = 10
	typicalLocationBytes = 24
)

// citationTable holds the distinct citations of one proposal, in order of first use.
type citationTable struct {
	// tags, citations and supports have one element per citation.
	tags      []byte
	citations []citationKey
	supports  []policy.CitationSupport
	locations []byte
	// memory backs the slices until they outgrow it.
	memory *citationMemory
}

// citationKey identifies a citation. Its location is a range of citationTable.locations.
type citationKey struct {
	citationTarget
	locationStart, locationEnd uint32
}

type citationTarget struct {
	verdict          pb.Verdict
	obligation, item uint32
}

// citationMemory keeps the slices of a table adjacent, in one allocation without pointers.
type citationMemory struct {
	tags      [typicalCitationCount]byte
	citations [typicalCitationCount]citationKey
	locations [typicalCitationCount * typicalLocationBytes]byte
	supports  [typicalCitationCount]policy.CitationSupport
}

// citationMemories holds the memory of decided proposals, which is likelier to be in a CPU cache than a new allocation.
var citationMemories = sync.Pool{New: func() any { return new(citationMemory) }}

func newCitationTable() citationTable {
	m := citationMemories.Get().(*citationMemory)
	return citationTable{tags: m.tags[:0], citations: m.citations[:0], supports: m.supports[:0], locations: m.locations[:0], memory: m}
}

// releaseMemory empties the table.
func (t *citationTable) releaseMemory() {
	if t.memory != nil {
		citationMemories.Put(t.memory)
	}
	*t = citationTable{}
}

func getTarget(citation *ballot.Citation) citationTarget {
	return citationTarget{verdict: citation.Verdict, obligation: citation.Obligation, item: citation.Item}
}

// computeTag returns a one-byte hash of a citation, which lets findCitation skip most rows without loading them.
func computeTag(citation *ballot.Citation) byte {
	return citation.LocationHash + byte(citation.Obligation*31+citation.Item)
}

func (t *citationTable) findCitation(citation *ballot.Citation, location []byte) int {
	tag, target := computeTag(citation), getTarget(citation)
	for index := 0; ; index++ {
		distance := bytes.IndexByte(t.tags[index:], tag)
		if distance < 0 {
			return -1
		}
		index += distance
		if key := &t.citations[index]; key.citationTarget == target && bytes.Equal(t.locations[key.locationStart:key.locationEnd], location) {
			return index
		}
	}
}

func (t *citationTable) addCitation(citation *ballot.Citation, location []byte) int {
	t.tags = append(t.tags, computeTag(citation))
	start := uint32(len(t.locations))
	t.locations = append(t.locations, location...)
	t.citations = append(t.citations, citationKey{citationTarget: getTarget(citation), locationStart: start, locationEnd: uint32(len(t.locations))})
	t.supports = append(t.supports, policy.CitationSupport{Verdict: citation.Verdict, Obligation: citation.Obligation})
	return len(t.citations) - 1
}

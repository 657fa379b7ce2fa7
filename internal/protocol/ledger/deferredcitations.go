package ledger

import (
	"encoding/binary"
	"math"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// With slow judges, a block has about one vote for each of many proposals, whose rows are in no CPU cache.
// So an endorsement's citations are only appended to a buffer, which is merged into the rows when those are next read.
// The rows do not depend on when that happens.
const (
	maxDeferredBytes = 768
	// A deferred citation has the validator, the obligation, the location's hash and its length in one byte each,
	// then the item in four bytes, and then the location.
	deferredHeaderBytes = 8
)

// canDefer reports whether the record needs no row, and its citations fit in the buffer.
func (t *citationTable) canDefer(reader *ballot.Reader, record *ballot.Record) bool {
	citations, freeBytes := reader.GetCitations(record), cap(t.deferred)-len(t.deferred)
	for index := range citations {
		length := len(reader.GetLocation(&citations[index]))
		if freeBytes -= deferredHeaderBytes + length; freeBytes < 0 || length > math.MaxUint8 {
			return false
		}
	}
	return record.Verdict != pb.Verdict_VERDICT_REJECT && len(reader.GetConfirmations(record)) == 0
}

func (t *citationTable) deferCitation(validator int, citation *ballot.Citation, location []byte) {
	header := append(t.deferred, byte(validator), byte(citation.Obligation), citation.LocationHash, byte(len(location)))
	t.deferred = append(binary.LittleEndian.AppendUint32(header, citation.Item), location...)
}

func (t *citationTable) mergeDeferred() {
	if len(t.deferred) == 0 {
		return
	}
	citation := ballot.Citation{Verdict: pb.Verdict_VERDICT_ENDORSE}
	for remaining := t.deferred; len(remaining) > 0; {
		end := deferredHeaderBytes + int(remaining[3])
		citation.Obligation, citation.LocationHash, citation.Item = uint32(remaining[1]), remaining[2], binary.LittleEndian.Uint32(remaining[4:])
		t.addSupporter(int(remaining[0]), &citation, remaining[deferredHeaderBytes:end])
		remaining = remaining[end:]
	}
	t.deferred = t.deferred[:0]
}

package ballot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	errTruncated         = errors.New("encoding ends inside a value")
	errTooManyStatements = fmt.Errorf("ballot has more than %d statements", MaxStatements)
)

// span is a half-open range of indexes.
type span struct{ start, end uint32 }

// Record is a decoded statement. It holds no pointer; the Reader that returned it resolves its citations.
type Record struct {
	Position          Position
	Stored, Checked   bool
	Verdict           pb.Verdict
	AbstentionReason  pb.AbstentionReason
	MissingObligation uint32

	citations, confirmations, rationale, marker span
}

// Citation is a decoded citation of a vote or a confirmation. Reader.GetLocation resolves its location.
type Citation struct {
	Verdict          pb.Verdict
	Obligation, Item uint32
	// LocationHash is HashLocation of the location.
	LocationHash byte

	// tableIndex is the index of the location in the ballot's table.
	tableIndex uint32
}

// HashLocation returns a one-byte hash for lookups. It is not part of any format.
func HashLocation(location []byte) byte { return byte(xxhash.Sum64(location)) }

type tableLocation struct {
	span
	hash byte
}

// Reader decodes statements into buffers that it reuses, so that it allocates nothing in the steady state.
// What it returns is valid until the next Read. The zero value is ready to use.
type Reader struct {
	encoded   []byte
	cursor    int
	err       error
	locations []tableLocation
	records   []Record
	citations []Citation
	groups    []Group
}

// Read decodes the value of Ballot.statements. Any malformed part fails the whole list.
func (r *Reader) Read(encoded []byte) ([]Record, error) {
	r.beginStatements(encoded)
	var position Position
	var marker span
	for r.cursor < len(encoded) {
		if len(r.records) == MaxStatements {
			r.setError(errTooManyStatements)
			break
		}
		flags := encoded[r.cursor]
		r.cursor++
		r.readPosition(flags, &position)
		r.records = append(r.records, Record{Position: position, marker: marker})
		record := &r.records[len(r.records)-1]
		if r.readContent(flags, record); flags&(flagsVerdict|flagRationale) == flagRationale {
			marker = record.rationale
		}
	}
	if r.err != nil {
		return nil, fmt.Errorf("decode ballot statements: %w", r.err)
	}
	return r.records, nil
}

// GetCitations returns the citations of the record's vote.
func (r *Reader) GetCitations(record *Record) []Citation {
	return r.citations[record.citations.start:record.citations.end]
}

// GetConfirmations returns the citations that the record confirms.
func (r *Reader) GetConfirmations(record *Record) []Citation {
	return r.citations[record.confirmations.start:record.confirmations.end]
}

// GetLocation returns the citation's location, which is valid UTF-8.
func (r *Reader) GetLocation(citation *Citation) []byte {
	location := &r.locations[citation.tableIndex]
	return r.encoded[location.start:location.end]
}

// GetRationaleDigest returns the digest of the rationale of the record's vote, or an empty slice.
func (r *Reader) GetRationaleDigest(record *Record) []byte {
	return r.encoded[record.rationale.start:record.rationale.end]
}

// beginStatements discards the previous ballot and reads the location table.
func (r *Reader) beginStatements(encoded []byte) {
	*r = Reader{encoded: encoded, locations: r.locations[:0], records: r.records[:0], citations: r.citations[:0], groups: r.groups}
	if len(encoded) > MaxBytes {
		r.setError(fmt.Errorf("statements have %d bytes, limit is %d", len(encoded), MaxBytes))
	} else if len(encoded) > 0 {
		r.readLocations()
	}
}

func (r *Reader) readLocations() {
	for count := r.readUint32(); count > 0 && r.err == nil; count-- {
		location := r.readSpan(r.readUint32())
		text := r.encoded[location.start:location.end]
		if len(text) > justification.MaxLocationLength || !utf8.Valid(text) {
			r.setError(fmt.Errorf("location %d has %d bytes, expected UTF-8 of at most %d bytes", len(r.locations), len(text), justification.MaxLocationLength))
		}
		r.locations = append(r.locations, tableLocation{location, HashLocation(text)})
	}
}

// readContent decodes what follows the position of a statement.
func (r *Reader) readContent(flags byte, record *Record) {
	record.Stored, record.Checked = flags&flagStored != 0, flags&flagChecked != 0
	record.Verdict = pb.Verdict(flags >> verdictShift & verdictMask)
	switch record.Verdict {
	case pb.Verdict_VERDICT_ENDORSE, pb.Verdict_VERDICT_REJECT:
		record.citations = r.readCitations(record.Verdict)
	case pb.Verdict_VERDICT_ABSTAIN:
		record.AbstentionReason = pb.AbstentionReason(r.readUint32())
		record.MissingObligation = r.readUint32()
	}
	if flags&flagRationale != 0 {
		record.rationale = r.readSpan(uint32(digestBytes))
	}
	if flags&flagConfirmations != 0 {
		record.confirmations = r.readConfirmations()
	}
}

func (r *Reader) readPosition(flags byte, position *Position) {
	if flags&flagHeight != 0 {
		heightDelta := r.readVarint(math.MaxUint64 - position.Height)
		if heightDelta == 0 {
			r.setError(fmt.Errorf("height delta after height %d is 0, expected at least 1", position.Height))
		}
		*position = Position{Height: position.Height + heightDelta}
	}
	offsetDelta := uint32(1)
	if flags&flagOffset != 0 {
		offsetDelta = r.readUint32()
	}
	if offsetDelta > math.MaxUint32-position.Offset {
		r.setError(fmt.Errorf("offset %d plus delta %d exceeds 32 bits", position.Offset, offsetDelta))
	}
	position.Offset += offsetDelta
}

func (r *Reader) readCitations(verdict pb.Verdict) span {
	start, count := uint32(len(r.citations)), r.readUint32()
	if count > justification.MaxObligations {
		r.setError(fmt.Errorf("vote has %d citations, limit is %d", count, justification.MaxObligations))
		return span{}
	}
	for index := range count {
		obligation := index + 1
		if verdict == pb.Verdict_VERDICT_REJECT {
			obligation = r.readUint32()
		}
		r.readItemAndLocation(verdict, obligation)
	}
	return span{start, uint32(len(r.citations))}
}

func (r *Reader) readConfirmations() span {
	start := uint32(len(r.citations))
	for count := r.readUint32(); count > 0 && r.err == nil; count-- {
		verdict := pb.Verdict(r.readUint32())
		r.readItemAndLocation(verdict, r.readUint32())
	}
	return span{start, uint32(len(r.citations))}
}

func (r *Reader) readItemAndLocation(verdict pb.Verdict, obligation uint32) {
	var item, index uint32
	if next := r.encoded[r.cursor:]; len(next) >= 2 && next[0]|next[1] < 0x80 {
		item, index, r.cursor = uint32(next[0]), uint32(next[1]), r.cursor+2
	} else {
		item, index = r.readUint32(), r.readUint32()
	}
	if index >= uint32(len(r.locations)) {
		r.setError(fmt.Errorf("citation has location index %d, but the table has %d locations", index, len(r.locations)))
		return
	}
	// A composite literal would be built on the stack and then copied, which stalls on store forwarding.
	r.citations = append(r.citations, Citation{})
	citation := &r.citations[len(r.citations)-1]
	citation.Verdict, citation.Obligation, citation.Item, citation.LocationHash, citation.tableIndex = verdict, obligation, item, r.locations[index].hash, index
}

func (r *Reader) readSpan(length uint32) span {
	if length > uint32(len(r.encoded)-r.cursor) {
		r.setError(errTruncated)
		return span{}
	}
	start := uint32(r.cursor)
	r.cursor += int(length)
	return span{start, start + length}
}

func (r *Reader) readUint32() uint32 {
	if cursor := r.cursor; cursor < len(r.encoded) && r.encoded[cursor] < 0x80 {
		r.cursor++
		return uint32(r.encoded[cursor])
	}
	return uint32(r.readVarint(math.MaxUint32))
}

func (r *Reader) readVarint(limit uint64) uint64 {
	value, length := binary.Uvarint(r.encoded[r.cursor:])
	switch {
	case length == 0:
		r.setError(errTruncated)
	case length < 0 || value > limit:
		r.setError(fmt.Errorf("integer at byte %d exceeds %d", r.cursor, limit))
	default:
		r.cursor += length
		return value
	}
	return 0
}

// setError keeps the first error and skips the remaining input, after which each read returns zero.
func (r *Reader) setError(err error) {
	if r.err == nil {
		r.err = err
	}
	r.cursor = len(r.encoded)
}

package ledger

import (
	"encoding/binary"
	"iter"

	"github.com/pilgrim-cloud/declog/internal/legacy/ballot"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// citationTable holds the distinct citations of one proposal, in order of first use.
// They are packed into one buffer, because loading a table from memory costs more than any operation on it.
type citationTable struct {
	// rows is a concatenation of citationRow values.
	rows []byte
	// bitmapBytes is a multiple of 8.
	bitmapBytes uint8
}

// citationRow has a citationKey, the row's length in 2 bytes, bitmapBytes in 1 byte, the bitmaps of the validators
// that cite and that confirm, and the location.
type citationRow []byte

const (
	rowLengthStart   = 8
	bitmapBytesIndex = rowLengthStart + 2
	rowHeaderBytes   = bitmapBytesIndex + 1
)

// citationKey holds the item, the obligation, the verdict and the location's hash in 32, 16, 8 and 8 bits.
type citationKey uint64

// rowCache is a direct-mapped cache of the rows of one table, by the citations of one ballot.Index.
type rowCache struct {
	citations [1 << rowCacheBits]ballot.IndexedCitation
	starts    [1 << rowCacheBits]uint32
}

const rowCacheBits = 6

func buildCitationKey(verdict pb.Verdict, obligation, item uint32, locationHash byte) citationKey {
	return citationKey(item)<<32 | citationKey(uint16(obligation))<<16 | citationKey(uint8(verdict))<<8 | citationKey(locationHash)
}

func (k citationKey) getItem() uint32 { return uint32(k >> 32) }

func (k citationKey) getObligation() uint32 { return uint32(uint16(k >> 16)) }

func (k citationKey) getVerdict() pb.Verdict { return pb.Verdict(uint8(k >> 8)) }

func (r citationRow) getKey() citationKey { return citationKey(binary.LittleEndian.Uint64(r)) }

func (r citationRow) getCitedBy() validatorBitmap {
	return validatorBitmap(r[rowHeaderBytes:][:r[bitmapBytesIndex]])
}

func (r citationRow) getConfirmedBy() validatorBitmap {
	return validatorBitmap(r[rowHeaderBytes+r[bitmapBytesIndex]:][:r[bitmapBytesIndex]])
}

func (r citationRow) getLocation() []byte { return r[rowHeaderBytes+2*r[bitmapBytesIndex]:] }

// decodeSupport fills a zero value.
func (r citationRow) decodeSupport(support *policy.CitationSupport) {
	support.Verdict, support.Obligation = r.getKey().getVerdict(), r.getKey().getObligation()
	r.getCitedBy().decodeSet(&support.CitedBy)
	r.getConfirmedBy().decodeSet(&support.ConfirmedBy)
}

// validatorBitmap is the encoding of a validatorset.Set, padded with zeros to whole words.
type validatorBitmap []byte

func (b validatorBitmap) addValidator(validator int) { b[validator>>3] |= 1 << (validator & 7) }

func (b validatorBitmap) removeValidator(validator int) { b[validator>>3] &^= 1 << (validator & 7) }

func (b validatorBitmap) hasValidator(validator int) bool {
	return b[validator>>3]&(1<<(validator&7)) != 0
}

func (b validatorBitmap) decodeSet(set *validatorset.Set) {
	for index := range len(b) / 8 {
		set[index] = binary.LittleEndian.Uint64(b[8*index:])
	}
}

func newCitationTable(validatorCount int) citationTable {
	return citationTable{bitmapBytes: uint8((validatorCount + 63) / 64 * 8)}
}

func (t *citationTable) getRow(start int) citationRow {
	row := t.rows[start:]
	return row[:binary.LittleEndian.Uint16(row[rowLengthStart:])]
}

// listRows iterates over the rows with their starts.
func (t *citationTable) listRows() iter.Seq2[int, citationRow] {
	return func(yield func(int, citationRow) bool) {
		for start := 0; start < len(t.rows); {
			row := t.getRow(start)
			if !yield(start, row) {
				return
			}
			start += len(row)
		}
	}
}

func resolveCitation(citation ballot.IndexedCitation, index *ballot.Index) (citationKey, []byte) {
	location, hash := index.GetLocation(citation)
	return buildCitationKey(citation.GetVerdict(), citation.GetObligation(), citation.GetItem(), hash), location
}

// findRow returns the end of the table and nil if the citation has no row. A row is valid until the next addRow.
func (t *citationTable) findRow(key citationKey, location []byte) (start int, row citationRow) {
	for start, row := range t.listRows() {
		if row.getKey() == key && string(row.getLocation()) == string(location) {
			return start, row
		}
	}
	return len(t.rows), nil
}

// addCitations records the citations of a validator's vote. None is the zero value, because each has a verdict.
func (t *citationTable) addCitations(validator int, citations []ballot.IndexedCitation, index *ballot.Index, cache *rowCache) {
	const goldenRatio = 0x9e3779b97f4a7c15
	for _, citation := range citations {
		slot := citation * goldenRatio >> (64 - rowCacheBits)
		if cache.citations[slot] != citation {
			key, location := resolveCitation(citation, index)
			start, row := t.findRow(key, location)
			if row == nil {
				t.addRow(key, location)
			}
			cache.citations[slot], cache.starts[slot] = citation, uint32(start)
		}
		validatorBitmap(t.rows[cache.starts[slot]+rowHeaderBytes:]).addValidator(validator)
	}
}

func (t *citationTable) addRow(key citationKey, location []byte) citationRow {
	start, bitmapsBytes := len(t.rows), 2*int(t.bitmapBytes)
	rows := binary.LittleEndian.AppendUint64(t.rows, uint64(key))
	rows = append(binary.LittleEndian.AppendUint16(rows, uint16(rowHeaderBytes+bitmapsBytes+len(location))), t.bitmapBytes)
	t.rows = append(append(rows, make([]byte, bitmapsBytes)...), location...)
	return t.rows[start:]
}

package secrets

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	blockBytes = 8
	// A run of minRunLength symbols covers minRunBlocks whole blocks.
	minRunBlocks = minRunLength/blockBytes - 1
	// maskPadding lets a word of masks be read from any block.
	maskPadding = 8
)

// runAlphabets has an alphabet for each bit of a mask.
var runAlphabets = [8]*alphabet{base64Alphabet, base64URLAlphabet, base32Alphabet, lowerCaseBase32Alphabet, hexAlphabet, decimalListAlphabet, formValueAlphabet, ascii85Alphabet}

var symbolMasks = func() (masks [256]uint8) {
	for bit, symbols := range runAlphabets {
		for symbol, isMember := range symbols {
			if isMember {
				masks[symbol] |= 1 << bit
			}
		}
	}
	return masks
}()

// indexedText finds the runs of all runAlphabets after one pass over its bytes.
type indexedText struct {
	bytes []byte
	// blockMasks has the alphabets that contain all symbols of each whole block, followed by maskPadding zeros.
	blockMasks []uint8
	// textRanges is the result of findTextRanges.
	textRanges []byteRange
	// symbols and decoded are buffers for the decoders.
	symbols, decoded []byte
}

func newIndexedText(text []byte) *indexedText {
	masks := make([]uint8, len(text)/blockBytes+maskPadding)
	for index := range len(text) / blockBytes {
		b, m := (*[blockBytes]byte)(text[index*blockBytes:]), &symbolMasks
		masks[index] = m[b[0]] & m[b[1]] & m[b[2]] & m[b[3]] & m[b[4]] & m[b[5]] & m[b[6]] & m[b[7]]
	}
	return &indexedText{bytes: text, blockMasks: masks, textRanges: findTextRanges(text)}
}

// findEnd is alphabet.findEnd for one of runAlphabets.
func (t *indexedText) findEnd(a *alphabet, start int) int {
	block := start/blockBytes + 1
	if end := a.findEnd(t.bytes[:min(block*blockBytes, len(t.bytes))], start); end < block*blockBytes {
		return end
	}
	for mask := uint8(1) << slices.Index(runAlphabets[:], a); t.blockMasks[block]&mask != 0; {
		block++
	}
	return a.findEnd(t.bytes, block*blockBytes)
}

// findRun returns the first range of at least minRunLength symbols from offset on, or an empty range.
func (t *indexedText) findRun(a *alphabet, offset int) (start, end int) {
	const lowBits, testedBlocks = 0x0101010101010101, 8 - (minRunBlocks - 1)
	bit := slices.Index(runAlphabets[:], a) & 7
	for block := (offset + blockBytes - 1) / blockBytes; block+maskPadding < len(t.blockMasks); {
		word := binary.LittleEndian.Uint64(t.blockMasks[block:]) >> bit & lowBits
		if word &= word >> 8 & (word >> 16); word == 0 {
			block += testedBlocks
			continue
		}
		block += bits.TrailingZeros64(word) / 8
		start, end = offset+a.findStart(t.bytes[offset:], block*blockBytes-offset), t.findEnd(a, (block+minRunBlocks)*blockBytes-1)
		if end-start >= minRunLength {
			return start, end
		}
		block += minRunBlocks
	}
	return 0, 0
}

// visitRuns visits the offset and the symbols of each run, until visit returns false. One that ends a line continues with the symbols
// that end the next, after any indentation or prefix, as in YAML and in the log of a CI job.
func (t *indexedText) visitRuns(a *alphabet, visit func(offset int, run []byte) bool) {
	for partStart := 0; ; { // A shorter line can also be the first of another run.
		start, partEnd := t.findRun(a, partStart)
		if start == partEnd {
			return
		}
		run, width := slices.Clip(t.bytes[start:partEnd]), partEnd-start
		for partStart = start; partEnd-partStart == width; run = append(run, t.bytes[partStart:partEnd]...) {
			partStart, partEnd = a.findContinuation(t.bytes, partEnd, width)
		}
		if !visit(start, run) {
			return
		}
	}
}

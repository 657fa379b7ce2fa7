package secrets

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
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

// textProperty holds for a text if it holds for each of its bytes. The properties follow the bits of runAlphabets.
type textProperty uint16

const (
	isPrintable textProperty = 1 << (len(runAlphabets) + iota)
	lacksRareAscii85Symbols
	lacksRareSpaces
	lacksBackslash
	lacksPercentSign
	lacksOtherEscapes
	lacksCarriageReturn
	lacksEqualsSign
)

var symbolMasks = func() (masks [256]uint16) {
	absentSymbols := map[textProperty]string{
		lacksRareAscii85Symbols: rareAscii85Symbols, lacksRareSpaces: rareSpaceFirstBytes, lacksBackslash: `\`,
		lacksPercentSign: "%", lacksOtherEscapes: "&\x1b", lacksCarriageReturn: "\r", lacksEqualsSign: "=",
	}
	for symbol := range masks {
		for bit, symbols := range append(runAlphabets[:], printableAlphabet) {
			if symbols[symbol] {
				masks[symbol] |= 1 << bit
			}
		}
		for property, symbols := range absentSymbols {
			if strings.IndexByte(symbols, byte(symbol)) < 0 {
				masks[symbol] |= uint16(property)
			}
		}
	}
	return masks
}()

// getBlockMask returns the alphabets and the properties that all of the first blockBytes of text have.
func getBlockMask(text []byte) uint16 {
	b, m := (*[blockBytes]byte)(text), &symbolMasks
	return m[b[0]] & m[b[1]] & m[b[2]] & m[b[3]] & m[b[4]] & m[b[5]] & m[b[6]] & m[b[7]]
}

// isHexadecimal reports whether hexAlphabet has all of at least blockBytes symbols.
func isHexadecimal(run []byte) bool {
	const hexMask = 1 << hexBitmapIndex
	for offset := 0; offset+blockBytes < len(run); offset += blockBytes {
		if getBlockMask(run[offset:])&hexMask == 0 {
			return false
		}
	}
	return getBlockMask(run[len(run)-blockBytes:])&hexMask != 0
}

// indexedText finds the runs of all runAlphabets after one pass over its bytes.
type indexedText struct {
	bytes []byte
	// blockMasks has the alphabets that contain all symbols of each whole block, followed by maskPadding zeros.
	blockMasks []uint8
	// runMask has the alphabets of minRunBlocks consecutive blocks. No other has a run.
	runMask    uint8
	properties textProperty
	// textRanges is the result of findTextRanges.
	textRanges []byteRange
	// symbols and decoded are buffers for the decoders.
	symbols, decoded []byte
}

func newIndexedText(text []byte) *indexedText {
	masks, properties := make([]uint8, len(text)/blockBytes+maskPadding), uint16(math.MaxUint16)
	var runMask, lastMask, lastTwoMask uint8
	for index := range len(text) / blockBytes {
		mask := getBlockMask(text[index*blockBytes:])
		masks[index], properties = uint8(mask), properties&mask
		runMask, lastTwoMask, lastMask = runMask|lastTwoMask&uint8(mask), lastMask&uint8(mask), uint8(mask)
	}
	for _, symbol := range text[len(text)/blockBytes*blockBytes:] {
		properties &= symbolMasks[symbol]
	}
	t := &indexedText{bytes: text, blockMasks: masks, runMask: runMask, properties: textProperty(properties)}
	if !t.hasProperties(isPrintable) {
		t.textRanges = findTextRanges(text)
	} else if len(text) >= minRunLength {
		t.textRanges = []byteRange{{0, len(text)}}
	}
	return t
}

func (t *indexedText) hasProperties(properties textProperty) bool {
	return t.properties&properties == properties
}

// hasRequiredSymbol is e.hasRequiredSymbol for the whole text.
func (t *indexedText) hasRequiredSymbol(e *runEncoding) bool {
	if e.requiredSymbols == rareAscii85Symbols {
		return !t.hasProperties(lacksRareAscii85Symbols)
	}
	return e.hasRequiredSymbol(t.bytes)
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
	if t.runMask>>bit&1 == 0 {
		return 0, 0
	}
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

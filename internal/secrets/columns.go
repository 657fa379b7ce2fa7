package secrets

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// minColumnWidth is the length that some line of a column reaches.
	minColumnWidth = 8
	// minLongTokenWidth symbols can begin a column anywhere in a line. They cover a whole block.
	minLongTokenWidth = minRunLength / 2
	// columnMask has the bits of columnEncodings in symbolMasks.
	columnMask = 1<<len(columnEncodings) - 1
)

// columnEncodings are those of the first runAlphabets.
var columnEncodings = [...]*runEncoding{
	&base64Encoding,
	&base64URLEncoding,
	&base32Encoding,
	&lowerCaseBase32Encoding,
	&hexEncoding,
}

// token is a maximal sequence of the symbols of both kinds of base64. A part of one is a fragment, whose cut words can
// look like a password.
type token struct {
	byteRange
	// mask has the bits of the columnEncodings that have all of its symbols.
	mask uint8
}

// readToken returns the token that includes line[offset]. Without one, its mask is 0.
func readToken(line []byte, offset int) token {
	if offset < 0 || offset >= len(line) || symbolMasks[line[offset]]&columnMask == 0 {
		return token{byteRange: byteRange{offset, offset}}
	}
	found := token{byteRange{offset, offset}, columnMask}
	for ; found.start > 0 && symbolMasks[line[found.start-1]]&columnMask != 0; found.start-- {
		found.mask &= uint8(symbolMasks[line[found.start-1]])
	}
	for ; found.end+blockBytes <= len(line); found.end += blockBytes {
		mask := uint8(getBlockMask(line[found.end:]))
		if mask&columnMask == 0 {
			break
		}
		found.mask &= mask
	}
	for ; found.end < len(line) && symbolMasks[line[found.end]]&columnMask != 0; found.end++ {
		found.mask &= uint8(symbolMasks[line[found.end]])
	}
	return found
}

// column describes the tokens of one encoding that begin at one offset in consecutive lines.
type column struct {
	offset, prefixLength, lastWidth, maxWidth, lineCount, symbolCount int
	// isIrregular is set if a line other than the last is shorter than another. isIndented is set if no line has other
	// text before its symbols.
	isIrregular, isIndented, hasSuffix bool
}

// isWrappedData excludes the long lines that visitRuns joins, and most lists of independent values.
func (c *column) isWrappedData() bool {
	isLong := c.maxWidth >= minRunLength
	return (c.lineCount > 2 || c.lineCount == 2 && isLong) && c.maxWidth >= minColumnWidth &&
		c.symbolCount >= minRunLength &&
		(c.isIrregular || c.hasSuffix || !isLong)
}

// isContinuedBy permits lines of different widths, which wrapping twice gives, only without text before them.
func (c *column) isContinuedBy(line *columnLine, data byteRange) bool {
	return c.lineCount > 0 && data.getWidth() > 0 && data.start == c.prefixLength &&
		c.hasSuffix == (data.end < line.endOfData) &&
		(c.isIndented || c.lastWidth == c.maxWidth && data.getWidth() <= c.maxWidth)
}

func (c *column) addLine(line *columnLine, data byteRange) {
	if c.lineCount == 0 {
		*c = column{
			offset:       line.offset + data.start,
			prefixLength: data.start,
			isIndented:   data.start <= line.indentation,
		}
	} else if c.lastWidth < c.maxWidth || data.getWidth() > c.maxWidth {
		c.isIrregular = true
	}
	c.symbolCount, c.hasSuffix = c.symbolCount+data.getWidth(), data.end < line.endOfData
	c.lastWidth, c.maxWidth, c.lineCount = data.getWidth(), max(c.maxWidth, data.getWidth()), c.lineCount+1
}

// columnLine is a line of printable characters.
type columnLine struct {
	bytes                          []byte
	offset, indentation, endOfData int
	// candidates has for each of columnEncodings its longest long token, or else the one that ends the data, or else an
	// empty range.
	candidates [len(columnEncodings)]byteRange
	// probed is the token that the latest column looked up at its offset.
	probed token
}

func findEndOfData(line []byte) int {
	return paddingAlphabet.findStart(line, closingAlphabet.findStart(line, len(line)))
}

// readLine fills line with the one that has the given range.
func (t *indexedText) readLine(line *columnLine, source byteRange) {
	const lowBits = 0x0101010101010101
	text := t.bytes[source.start:source.end]
	*line = columnLine{
		bytes: text, offset: source.start, indentation: indentationAlphabet.findEnd(text, 0),
		endOfData: findEndOfData(text),
	}
	line.addCandidate(readToken(text, line.endOfData-1))
	endBlock := source.end / blockBytes
	for block := (source.start + blockBytes - 1) / blockBytes; block < endBlock; {
		word := binary.LittleEndian.Uint64(t.blockMasks[block:]) & (uint64(columnMask) * lowBits)
		if block += bits.TrailingZeros64(word) / 8; word != 0 && block < endBlock {
			found := readToken(text, block*blockBytes-source.start)
			if block = (source.start + found.end + blockBytes - 1) / blockBytes; found.getWidth() >= minLongTokenWidth {
				line.addCandidate(found)
			}
		}
	}
}

// addCandidate prefers the later of two equally wide tokens.
func (l *columnLine) addCandidate(found token) {
	for mask := found.mask; mask != 0; mask &= mask - 1 {
		best := &l.candidates[bits.TrailingZeros8(mask)]
		if found.getWidth() > best.getWidth() || found.getWidth() == best.getWidth() && found.start > best.start {
			*best = found.byteRange
		}
	}
}

// findData returns the token that continues c, which is the column of the encoding at index, or else its candidate.
func (l *columnLine) findData(c *column, index int) byteRange {
	candidate := l.candidates[index]
	if c.lineCount == 0 || candidate.getWidth() > c.maxWidth ||
		candidate.getWidth() > 0 && candidate.start == c.prefixLength {
		return candidate
	}
	if c.prefixLength < l.probed.start || c.prefixLength >= l.probed.end {
		l.probed = readToken(l.bytes, c.prefixLength)
	}
	if l.probed.mask>>index&1 != 0 && c.isContinuedBy(l, l.probed.byteRange) {
		return l.probed.byteRange
	}
	return candidate
}

// visitColumns visits the offset and the symbols of each column of wrapped data, until visit returns false.
// That covers data that was wrapped twice, and lines in a log.
func (t *indexedText) visitColumns(visit runVisitor) {
	var columns [len(columnEncodings)]column
	var line columnLine
	for _, textRange := range t.textRanges {
		lines := newLineFinder(t.bytes[:textRange.end])
		for lineStart := textRange.start; lineStart < textRange.end; {
			lineEnd := lines.findEnd(lineStart)
			t.readLine(&line, byteRange{lineStart, lineEnd})
			for index := range columns {
				current := &columns[index]
				data := line.findData(current, index)
				if current.lineCount > 0 && !current.isContinuedBy(&line, data) &&
					!t.flushColumn(current, columnEncodings[index], visit) {
					return
				}
				if data.getWidth() > 0 {
					current.addLine(&line, data)
				}
			}
			lineStart = lineBreakAlphabet.findEnd(t.bytes, lineEnd)
		}
		for index := range columns {
			if !t.flushColumn(&columns[index], columnEncodings[index], visit) {
				return
			}
		}
	}
}

// flushColumn empties c, and returns false if visit does.
func (t *indexedText) flushColumn(c *column, e *runEncoding, visit runVisitor) bool {
	lineCount := c.lineCount
	isSkipped := !c.isWrappedData() ||
		e.alphabet == hexAlphabet && !c.isIrregular && slices.Contains(digestLengths, c.maxWidth/2)
	if c.lineCount = 0; isSkipped {
		return true
	}
	t.symbols = t.symbols[:0]
	for start := c.offset; lineCount > 0; lineCount-- {
		end := e.alphabet.findEnd(t.bytes, start)
		t.symbols = append(t.symbols, t.bytes[start:end]...)
		for lineCount > 1 && !lineBreakAlphabet[t.bytes[end]] {
			end++
		}
		start = lineBreakAlphabet.findEnd(t.bytes, end) + c.prefixLength
	}
	return countDistinctBytes(t.symbols) < minDistinctBytes || visit(e, c.offset, t.symbols)
}

// lineFinder finds line feeds and carriage returns with vector instructions, and reads each byte once for each.
type lineFinder struct {
	text []byte
	// nextOffsets has the offset of the next of each, or the length of text, or -1 before the first search.
	nextOffsets [2]int
}

func newLineFinder(text []byte) lineFinder { return lineFinder{text, [2]int{-1, -1}} }

// findEnd returns the end of the line at start, which must not decrease.
func (f *lineFinder) findEnd(start int) int {
	for index, lineBreak := range [...]byte{'\n', '\r'} {
		if f.nextOffsets[index] >= start {
			continue
		}
		f.nextOffsets[index] = len(f.text)
		if distance := bytes.IndexByte(f.text[start:], lineBreak); distance >= 0 {
			f.nextOffsets[index] = start + distance
		}
	}
	return min(f.nextOffsets[0], f.nextOffsets[1])
}

package secrets

import (
	"bytes"
	"slices"
)

// This file has the searches for groups and columns in their direct form, one pass over the bytes for each alphabet.

// findTextRangesNaively returns the ranges of at least minRunLength printable characters.
func findTextRangesNaively(text []byte) (ranges []byteRange) {
	for start := 0; start+minRunLength <= len(text); {
		if last := start + minRunLength - 1; !printableAlphabet[text[last]] {
			start = last + 1
		} else if first := start + printableAlphabet.findStart(text[start:], last-start); first > start {
			start = first
		} else {
			end := printableAlphabet.findEnd(text, last)
			ranges, start = append(ranges, byteRange{start, end}), end
		}
	}
	return ranges
}

func (t *indexedText) visitGroupsNaively(a *alphabet, visit func(offset int, run []byte) bool) {
	var run []byte
	for _, textRange := range t.textRanges {
		var previous byteRange
		for first := t.findGroup(a, textRange.start, textRange.end); first.start < textRange.end; {
			last, next := first, t.findGroup(a, first.end, textRange.end)
			for next.getWidth() == first.getWidth() && isSeparator(t.bytes[last.end:next.start]) {
				last, next = next, t.findGroup(a, next.end, textRange.end)
			}
			if joined := t.joinGroups(a, previous, first, last, next); joined.getWidth() >= minRunLength {
				if run = t.appendSymbols(run[:0], a, joined); len(run) >= minRunLength && !visit(joined.start, run) {
					return
				}
			}
			previous, first = last, next
		}
	}
}

// naiveColumn is the symbols that begin at one offset in consecutive lines.
type naiveColumn struct {
	symbols                                              []byte
	offset, prefixLength, lastWidth, maxWidth, lineCount int
	// isIrregular is set if a line other than the last is shorter than another. isIndented is set if no line has other
	// text before its symbols.
	isIrregular, isIndented, hasSuffix bool
}

// isWrappedData excludes the long lines that visitRuns joins, and most lists of independent values.
func (c *naiveColumn) isWrappedData() bool {
	isLong := c.maxWidth >= minRunLength
	return (c.lineCount > 2 || c.lineCount == 2 && isLong) && c.maxWidth >= minColumnWidth &&
		len(c.symbols) >= minRunLength &&
		(c.isIrregular || c.hasSuffix || !isLong) &&
		countDistinctBytes(c.symbols) >= minDistinctBytes
}

// isContinuedBy permits lines of different widths, which wrapping twice gives, only without text before them.
func (c *naiveColumn) isContinuedBy(line []byte, data byteRange) bool {
	return data.getWidth() > 0 && data.start == c.prefixLength && c.hasSuffix == (data.end < findEndOfData(line)) &&
		(c.isIndented || c.lastWidth == c.maxWidth && data.getWidth() <= c.maxWidth)
}

func (c *naiveColumn) addLine(line []byte, lineOffset int, data byteRange) {
	if c.lineCount == 0 {
		*c = naiveColumn{
			symbols:      c.symbols[:0],
			offset:       lineOffset + data.start,
			prefixLength: data.start,
			isIndented:   len(bytes.TrimSpace(line[:data.start])) == 0,
		}
	} else if c.lastWidth < c.maxWidth || data.getWidth() > c.maxWidth {
		c.isIrregular = true
	}
	c.symbols, c.hasSuffix = append(c.symbols, line[data.start:data.end]...), data.end < findEndOfData(line)
	c.lastWidth, c.maxWidth, c.lineCount = data.getWidth(), max(c.maxWidth, data.getWidth()), c.lineCount+1
}

func isBase64Symbol(line []byte, offset int) bool {
	return offset >= 0 && offset < len(line) && (base64Alphabet[line[offset]] || base64URLAlphabet[line[offset]])
}

// findData returns the symbols that continue the column, or else the longest ones of at least minRunLength/2, or else
// those that end the line.
func (c *naiveColumn) findData(a *alphabet, line []byte) byteRange {
	var longest, continuation byteRange
	endOfData := findEndOfData(line)
	for start := 0; start < len(line); start++ {
		run := byteRange{start, a.findEnd(line, start)}
		// Symbols that border on another symbol of base64 are a fragment, whose cut words can look like a password.
		if start = run.end; run.getWidth() == 0 || isBase64Symbol(line, run.start-1) || isBase64Symbol(line, run.end) {
			continue
		}
		if c.lineCount > 0 && c.isContinuedBy(line, run) {
			continuation = run
		}
		if isLong := run.getWidth() >= minRunLength/2; isLong && run.getWidth() >= longest.getWidth() ||
			longest.getWidth() == 0 && run.end == endOfData {
			longest = run
		}
	}
	if continuation.getWidth() > 0 && longest.getWidth() <= c.maxWidth {
		return continuation
	}
	return longest
}

// visitColumnsNaively visits the offset and the symbols of each column of wrapped data, until visit returns false.
// That covers data that was wrapped twice, and lines in a log.
func (t *indexedText) visitColumnsNaively(a *alphabet, visit func(offset int, run []byte) bool) {
	var current naiveColumn
	flushColumn := func() bool {
		isDigestList := a == hexAlphabet && !current.isIrregular && slices.Contains(digestLengths, current.maxWidth/2)
		isSkipped := isDigestList || !current.isWrappedData()
		current.lineCount = 0
		return isSkipped || visit(current.offset, current.symbols)
	}
	for _, textRange := range t.textRanges {
		text := t.bytes[:textRange.end]
		for lineStart := textRange.start; lineStart < len(text); {
			lineEnd := lineStart
			for lineEnd < len(text) && !lineBreakAlphabet[text[lineEnd]] {
				lineEnd++
			}
			line := text[lineStart:lineEnd]
			data := current.findData(a, line)
			if !current.isContinuedBy(line, data) && !flushColumn() {
				return
			}
			if data.getWidth() > 0 {
				current.addLine(line, lineStart, data)
			}
			lineStart = lineBreakAlphabet.findEnd(text, lineEnd)
		}
		if !flushColumn() {
			return
		}
	}
}

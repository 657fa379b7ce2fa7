package secrets

import (
	"bytes"
	"slices"
)

// byteRange has the offsets of a part of a text.
type byteRange struct{ start, end int }

func (g byteRange) getWidth() int { return g.end - g.start }

// findTextRanges returns the ranges of at least minRunLength printable characters.
func findTextRanges(text []byte) (ranges []byteRange) {
	for start := 0; start+minRunLength <= len(text); {
		if last := start + minRunLength - 1; !printableAlphabet[text[last]] {
			start = last + 1
		} else if first := start + printableAlphabet.findStart(text[start:], last-start); first > start {
			start = first
		} else {
			end := findEndOfPrintable(text, last)
			ranges, start = append(ranges, byteRange{start, end}), end
		}
	}
	return ranges
}

// findEndOfPrintable is printableAlphabet.findEnd with one branch for each block.
func findEndOfPrintable(text []byte, start int) int {
	for ; start+blockBytes <= len(text); start += blockBytes {
		b, s := (*[blockBytes]byte)(text[start:]), &textSteps
		if s[b[0]].increment&s[b[1]].increment&s[b[2]].increment&s[b[3]].increment&
			s[b[4]].increment&s[b[5]].increment&s[b[6]].increment&s[b[7]].increment == 0 {
			break
		}
	}
	return printableAlphabet.findEnd(text, start)
}

// findGroup returns the first maximal sequence of symbols in text[offset:limit], or an empty one at limit. The 0 of the prefix 0x is no hexadecimal group.
func (t *indexedText) findGroup(a *alphabet, offset, limit int) byteRange {
	for ; offset < limit; offset++ {
		if a[t.bytes[offset]] && (a != hexAlphabet || !bytes.HasPrefix(t.bytes[offset:], []byte("0x"))) {
			return byteRange{offset, a.findEnd(t.bytes[:limit], offset)}
		}
	}
	return byteRange{limit, limit}
}

// findPreviousGroup returns the last result of findGroup in text[limit:end], or an empty range.
func (t *indexedText) findPreviousGroup(a *alphabet, limit, end int) byteRange {
	for ; end > limit; end-- {
		if a[t.bytes[end-1]] {
			if group := t.findGroup(a, a.findStart(t.bytes, end), end); group.getWidth() > 0 {
				return group
			}
		}
	}
	return byteRange{}
}

// visitGroups visits the offset and the joined symbols of data that was split at a fixed width, with punctuation or white
// space between its groups, until visit returns false. The first and the last group can be shorter.
// It tries each of groupEncodings that the text has a required symbol of.
func (t *indexedText) visitGroups(visit runVisitor) {
	var filters [len(groupEncodings)]groupFilter
	var isActive [len(groupEncodings)]bool
	for index, encoding := range groupEncodings {
		isActive[index] = len(t.textRanges) > 0 && t.hasRequiredSymbol(encoding)
	}
	for _, textRange := range t.textRanges {
		clear(filters[:])
		for offset := textRange.start; offset <= textRange.end; offset += wordBits {
			bitmaps := buildGroupBitmaps(t.bytes[textRange.start:textRange.end], offset-textRange.start)
			for index := range filters {
				if !isActive[index] {
					continue
				}
				filter := &filters[index]
				for filter.loadWord(bitmaps[index], offset); filter.findCandidate(); {
					if !t.visitEqualGroups(groupEncodings[index], filter, textRange, visit) {
						return
					}
				}
			}
		}
	}
}

// visitEqualGroups examines the filter's sequence of equally wide groups, and returns false once visit does.
func (t *indexedText) visitEqualGroups(e *runEncoding, filter *groupFilter, textRange byteRange, visit runVisitor) bool {
	a := e.alphabet
	first := byteRange{filter.sequenceStart, filter.sequenceStart + filter.width}
	if filter.symbolCount == filter.width && t.isIsolated(a, first, textRange) {
		filter.examinedEnd = first.end
		return true
	}
	previous := t.findPreviousGroup(a, textRange.start, filter.sequenceStart)
	for first.getWidth() == filter.width {
		last, next := first, t.findGroup(a, first.end, textRange.end)
		for next.getWidth() == first.getWidth() && isSeparator(t.bytes[last.end:next.start]) {
			last, next = next, t.findGroup(a, next.end, textRange.end)
		}
		if joined := t.joinGroups(a, previous, first, last, next); joined.getWidth() >= minRunLength {
			if t.symbols = t.appendSymbols(t.symbols[:0], a, joined); len(t.symbols) >= minRunLength && !visit(e, joined.start, t.symbols) {
				return false
			}
		}
		previous, first = last, next
	}
	filter.examinedEnd = previous.end
	return true
}

// isIsolated reports whether joinGroups would reject group, as it does a digest in JSON: neither gap is plain,
// and the next group has another width. It may miss such a group.
func (t *indexedText) isIsolated(a *alphabet, group, textRange byteRange) bool {
	if group.start-2 < textRange.start || group.end+2 > textRange.end {
		return false
	}
	isPunctuation := func(offset int) bool { return t.bytes[offset] > ' ' && !a[t.bytes[offset]] }
	return isPunctuation(group.start-2) && isPunctuation(group.start-1) && isPunctuation(group.end) &&
		isPunctuation(group.end+1) && t.findGroup(a, group.end+2, textRange.end).getWidth() != group.getWidth()
}

// isSeparator reports whether gap has no padding and no symbol of base64, other than the prefix of a hexadecimal number.
func isSeparator(gap []byte) bool {
	return !slices.ContainsFunc(bytes.TrimSuffix(gap, []byte("0x")), func(character byte) bool { return base64Alphabet[character] || character == '=' })
}

// joinGroups returns the range of the equally wide groups from first to last, with their shorter neighbors.
// It is empty for a single group, and for the lines that visitRuns joins.
func (t *indexedText) joinGroups(a *alphabet, previous, first, last, next byteRange) byteRange {
	width, joined := first.getWidth(), byteRange{first.start, last.end}
	if first == last && width < minRunLength/2 {
		return byteRange{}
	}
	isPart := func(neighbor byteRange, separator []byte) bool {
		isPlain := first != last || len(bytes.TrimSpace(separator)) <= 1 // Otherwise each digest in JSON would be joined with the next name.
		return neighbor.getWidth() > 0 && neighbor.getWidth() < width && isPlain && isSeparator(separator)
	}
	separator := t.bytes[previous.end:first.start]
	if isPart(previous, separator) {
		joined.start = previous.start
	}
	if isPart(next, t.bytes[last.end:next.start]) {
		joined.end = next.end
	}
	// Data that borders on another symbol of base64 is a fragment, whose cut words can look like a password.
	if joined == first || a == base64URLAlphabet && (joined.start > 0 && base64Alphabet[t.bytes[joined.start-1]] || joined.end < len(t.bytes) && base64Alphabet[t.bytes[joined.end]]) {
		return byteRange{}
	}
	if hasShortFirstLine := joined.start < first.start && bytes.ContainsAny(separator, "\r\n"); a != ascii85GroupAlphabet && width >= minRunLength && !hasShortFirstLine {
		for _, symbols := range []*alphabet{a, base64Alphabet} {
			if start, end := symbols.findContinuation(t.bytes, first.end, width); start < end {
				return byteRange{}
			}
		}
	}
	return joined
}

func (t *indexedText) appendSymbols(run []byte, a *alphabet, source byteRange) []byte {
	for group := t.findGroup(a, source.start, source.end); group.start < source.end; group = t.findGroup(a, group.end, source.end) {
		run = append(run, t.bytes[group.start:group.end]...)
	}
	return run
}

package secrets

// minColumnWidth is the length that some line of a column reaches.
const minColumnWidth = 8

// visitColumns visits the offset and the joined symbols of consecutive lines that end in symbols after prefixes of one length, until visit
// returns false. That covers data that was wrapped twice, and short lines in a log. It skips the long lines of one width, which visitRuns joins.
func (t *indexedText) visitColumns(a *alphabet, visit func(offset int, run []byte) bool) {
	var run []byte
	var offset, prefixLength, firstWidth, lastWidth, maxWidth, lineCount int
	var isIrregular bool
	flushColumn := func() bool {
		isSkipped := lineCount < 2 || len(run) < minRunLength || maxWidth < minColumnWidth || !isIrregular && firstWidth >= minRunLength
		joined := run
		run, maxWidth, lineCount, isIrregular = run[:0], 0, 0, false
		return isSkipped || visit(offset, joined)
	}
	for _, textRange := range t.textRanges {
		text := t.bytes[:textRange.end]
		for lineStart := textRange.start; lineStart < len(text); {
			lineEnd := lineStart
			for lineEnd < len(text) && !lineBreakAlphabet[text[lineEnd]] {
				lineEnd++
			}
			line := text[lineStart:lineEnd]
			end := paddingAlphabet.findStart(line, closingAlphabet.findStart(line, len(line)))
			start := a.findStart(line, end)
			// Symbols that follow another symbol of base64 are a fragment, whose cut words can look like a password.
			isData := start < end && (start == 0 || !base64Alphabet[line[start-1]] && !base64URLAlphabet[line[start-1]])
			if (!isData || start != prefixLength) && !flushColumn() {
				return
			}
			if isData {
				if lineCount == 0 {
					offset, prefixLength, firstWidth, lastWidth = lineStart+start, start, end-start, end-start
				}
				isIrregular = isIrregular || lastWidth != firstWidth || end-start > firstWidth
				run, lastWidth, maxWidth, lineCount = append(run, line[start:end]...), end-start, max(maxWidth, end-start), lineCount+1
			}
			lineStart = lineBreakAlphabet.findEnd(text, lineEnd)
		}
		if !flushColumn() {
			return
		}
	}
}

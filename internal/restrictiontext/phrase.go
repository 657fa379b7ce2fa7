package restrictiontext

import (
	"bytes"
	"strings"
)

// chunkLength keeps the second pass over a chunk in the L1 cache, and bounds the work wasted after a match.
const chunkLength = 4096

// phrase is two words in any case and with any of the usual separators: "legal hold", "LEGAL_HOLD", "legalHolds".
type phrase struct {
	firstWords []string
	lastWord   string
	// anchor is the least frequent letter of lastWord, in lower case.
	anchor byte
}

// findMention returns the range of the first occurrence of the phrase in text, or -1.
// It reads every byte of every bundle, so it looks for the anchor with the vectorized bytes.IndexByte.
func (p *phrase) findMention(text []byte) (start, end int) {
	start, end = -1, -1
	anchorOffset := strings.IndexByte(p.lastWord, p.anchor)
	for chunkStart := 0; chunkStart < len(text) && start < 0; chunkStart += chunkLength {
		chunkEnd := min(chunkStart+chunkLength, len(text))
		for _, anchor := range [...]byte{p.anchor, p.anchor - 'a' + 'A'} {
			for offset := chunkStart; offset < chunkEnd; offset++ {
				distance := bytes.IndexByte(text[offset:chunkEnd], anchor)
				if distance < 0 {
					break
				}
				offset += distance
				if !hasWordAt(text, offset-anchorOffset, p.lastWord) {
					continue
				}
				if matchStart, matchEnd := p.extendMatch(text, offset-anchorOffset); matchStart >= 0 {
					start, end, chunkEnd = matchStart, matchEnd, offset
				}
			}
		}
	}
	return start, end
}

// extendMatch returns the range of the phrase whose last word is at offset, or -1 if other words surround it.
func (p *phrase) extendMatch(text []byte, offset int) (start, end int) {
	end = offset + len(p.lastWord)
	if end < len(text) && text[end] == 's' {
		end++
	}
	if end < len(text) && 'a' <= text[end] && text[end] <= 'z' {
		return -1, -1
	}
	firstWordEnd := len(bytes.TrimRight(text[:offset], " \t\r\n_-."))
	for _, word := range p.firstWords {
		if start = firstWordEnd - len(word); hasWordAt(text, start, word) {
			return start, end
		}
	}
	return -1, -1
}

func (p *phrase) hasMention(text string) bool {
	start, _ := p.findMention([]byte(text))
	return start >= 0
}

// hasWordAt compares text at offset with a word of lower-case ASCII letters, ignoring case.
func hasWordAt(text []byte, offset int, word string) bool {
	if offset < 0 || offset+len(word) > len(text) {
		return false
	}
	for index := range len(word) {
		if text[offset+index]|0x20 != word[index] {
			return false
		}
	}
	return true
}

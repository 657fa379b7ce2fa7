package secrets

import (
	"bytes"
	"encoding/ascii85"
)

const (
	ascii85GroupLength = 5
	// rareAscii85Symbols seldom occur in logs. 50 random symbols of Ascii85 lack them all with a probability of 0.2%.
	rareAscii85Symbols = "<>;^`!#$'*"
	// minAscii85Length encodes minTextLength bytes.
	minAscii85Length = minTextLength / 4 * ascii85GroupLength
)

const ascii85Symbols = "!\"#$%&'()*+,-./" + digits + ":;<=>?@" + upperCaseLetters + "[\\]^_`abcdefghijklmnopqrstu"

// ascii85GroupAlphabet adds the abbreviation of four zero bytes, which counts toward the width of a line.
var ascii85Alphabet, ascii85GroupAlphabet = newAlphabet(ascii85Symbols), newAlphabet(ascii85Symbols + "z")

func appendAscii85(decoded, run []byte) ([]byte, error) {
	return append(decoded, decodeAscii85Groups(bytes.ReplaceAll(run, []byte("z"), []byte("!!!!!")))...), nil
}

// decodeAscii85 yields the archives and texts in Ascii85. Compact JSON consists of its symbols, so a run is only sampled for text.
func decodeAscii85(text *indexedText, yield func(int, []byte) bool) {
	if text.hasProperties(lacksRareAscii85Symbols) {
		return
	}
	text.visitRuns(ascii85Alphabet, func(offset int, run []byte) bool {
		if !containsAnyByte(run, rareAscii85Symbols) {
			return true
		}
		var prefix [8]byte
		if _, _, _ = ascii85.Decode(prefix[:], run, false); hasArchivePrefix(prefix[:]) && !yield(offset, decodeAscii85Groups(run)) {
			return false
		}
		for sample := 0; sample < len(run); sample += minAscii85Length {
			if start, end := findAscii85Text(run, sample); end > start {
				if sample = end; !yield(offset, decodeAscii85Groups(run[start:min(end+ascii85GroupLength, len(run))])) {
					return false
				}
			}
		}
		return true
	})
}

func decodeAscii85Groups(groups []byte) []byte {
	decoded := make([]byte, len(groups)+ascii85GroupLength)
	length, _, _ := ascii85.Decode(decoded, groups, len(groups)%ascii85GroupLength > 1)
	return decoded[:length]
}

// findAscii85Text returns a range of at least minAscii85Length symbols that encodes text, and has a group that starts
// less than one group after sample. Without one, the range is empty.
func findAscii85Text(run []byte, sample int) (start, end int) {
	for alignment := range ascii85GroupLength {
		for start, end = sample+alignment, sample+alignment; isAscii85Text(run, end); {
			end += ascii85GroupLength
		}
		for end > start && isAscii85Text(run, start-ascii85GroupLength) {
			start -= ascii85GroupLength
		}
		if end-start >= minAscii85Length {
			return start, end
		}
	}
	return 0, 0
}

// isAscii85Text reports whether run has a group at offset that encodes four printable characters.
func isAscii85Text(run []byte, offset int) bool {
	const maxFirstSymbol = 'I'
	if offset < 0 || offset+ascii85GroupLength > len(run) || run[offset] > maxFirstSymbol {
		return false
	}
	var word uint32
	for _, symbol := range run[offset : offset+ascii85GroupLength] {
		word = 85*word + uint32(symbol-'!')
	}
	return textSteps[byte(word)].increment&textSteps[byte(word>>8)].increment&textSteps[byte(word>>16)].increment&textSteps[word>>24].increment != 0
}

package secrets

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// keywordPrefixBytes of a keyword select its bucket. A keyword may be one byte shorter.
	keywordPrefixBytes = 3
	keywordHashBits    = 15
	caseBits           = 0x2020202020202020
)

// keywordIndex finds lower-case keywords in text of either case. Most offsets cost one lookup in a table that fits the CPU's cache,
// which the transitions of an Aho-Corasick automaton do not.
type keywordIndex struct {
	// bucketNumbers maps the hash of a prefix to 1 plus an index of buckets, or to 0.
	bucketNumbers [1 << keywordHashBits]uint16
	buckets       [][]*keyword
	// nextByteMasks has, by the hash of a prefix, a bit for the low four bits of each byte that can follow it in a keyword.
	nextByteMasks [1 << keywordHashBits]uint16
}

type keyword struct {
	text   string
	number int
	// prefixWord holds up to 8 bytes of text with their case bits set, and prefixMask selects them.
	prefixWord, prefixMask uint64
}

// keywordMatch is an occurrence of a keyword, whose last byte is at lastOffset.
type keywordMatch struct {
	*keyword
	lastOffset int
}

// hashKeywordPrefix ignores the case of letters, and all but the low keywordPrefixBytes of the little-endian word.
func hashKeywordPrefix(word uint32) uint32 {
	const goldenRatio = 0x9e3779b1
	return (word | caseBits>>32) << (32 - 8*keywordPrefixBytes) * goldenRatio >> (32 - keywordHashBits)
}

// loadPaddedWord appends zeros to a text of fewer than 8 bytes.
func loadPaddedWord(text []byte) uint64 {
	if len(text) >= 8 {
		return binary.LittleEndian.Uint64(text)
	}
	var word [8]byte
	copy(word[:], text)
	return binary.LittleEndian.Uint64(word[:])
}

func (k *keywordIndex) addKeyword(text string, keywordNumber int) {
	if len(text) < keywordPrefixBytes-1 {
		panic("embedded secret rules: keyword " + text + " is too short")
	}
	prefixMask := uint64(math.MaxUint64) >> (64 - 8*min(len(text), 8))
	added := &keyword{text, keywordNumber, (loadPaddedWord([]byte(text)) | caseBits) & prefixMask, prefixMask}
	for nextByte := range 256 {
		word := uint32(loadPaddedWord(append([]byte(text), byte(nextByte))))
		hash, mask := hashKeywordPrefix(word), uint16(math.MaxUint16)
		if len(text) > keywordPrefixBytes {
			mask = 1 << (text[keywordPrefixBytes] & 15)
		}
		k.nextByteMasks[hash] |= mask
		number := &k.bucketNumbers[hash]
		if *number == 0 {
			k.buckets = append(k.buckets, nil)
			*number = uint16(len(k.buckets))
		}
		if bucket := &k.buckets[*number-1]; !slices.Contains(*bucket, added) {
			*bucket = append(*bucket, added)
		}
		if len(text) >= keywordPrefixBytes { // The hash does not depend on nextByte.
			return
		}
	}
}

// findKeywords returns all occurrences, in the order of their ends.
func (k *keywordIndex) findKeywords(text []byte) (matches []keywordMatch) {
	for offset := 0; offset < len(text); offset += wordBits {
		for candidates := k.findCandidates(text[offset:]); candidates != 0; candidates &= candidates - 1 {
			start := offset + bits.TrailingZeros64(candidates)
			word := loadPaddedWord(text[start:]) | caseBits
			number := k.bucketNumbers[hashKeywordPrefix(uint32(word))]
			if number == 0 {
				continue
			}
			for _, candidate := range k.buckets[number-1] {
				if word&candidate.prefixMask == candidate.prefixWord && hasFoldedPrefix(text[start:], candidate.text) {
					matches = append(matches, keywordMatch{candidate, start + len(candidate.text) - 1})
				}
			}
		}
	}
	slices.SortStableFunc(matches, func(a, b keywordMatch) int { return cmp.Compare(a.lastOffset, b.lastOffset) })
	return matches
}

// findCandidates returns a word whose bit n is set if text[n] can begin a keyword.
// It has no branch that depends on a byte.
func (k *keywordIndex) findCandidates(text []byte) (candidates uint64) {
	const windowBytes = wordBits + 4
	validBits := uint64(math.MaxUint64) >> max(wordBits-len(text), 0)
	if len(text) < windowBytes {
		var padded [windowBytes]byte
		copy(padded[:], text)
		text = padded[:]
	}
	window := (*[windowBytes]byte)(text)
	testWord := func(word uint32) uint64 {
		if uint32(k.nextByteMasks[hashKeywordPrefix(word)])&(1<<(word>>24&15)) != 0 {
			return 1
		}
		return 0
	}
	for offset := wordBits - 4; offset >= 0; offset -= 4 {
		b := (*[8]byte)(window[offset:])
		low := testWord(binary.LittleEndian.Uint32(b[0:])) + 2*testWord(binary.LittleEndian.Uint32(b[1:]))
		high := testWord(binary.LittleEndian.Uint32(b[2:])) + 2*testWord(binary.LittleEndian.Uint32(b[3:]))
		candidates = candidates<<4 + low + 4*high
	}
	return candidates & validBits
}

func hasFoldedPrefix(text []byte, lowerCasePrefix string) bool {
	if len(text) < len(lowerCasePrefix) {
		return false
	}
	for offset := len(lowerCasePrefix) - 1; offset >= 0; offset-- { // The hash has covered the first bytes.
		character := text[offset]
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		if character != lowerCasePrefix[offset] {
			return false
		}
	}
	return true
}

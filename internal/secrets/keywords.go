package secrets

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// keywordPrefixBytes of a keyword select its bucket. A keyword may be one byte shorter.
	keywordPrefixBytes = 3
	keywordHashBits    = 15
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
}

// keywordMatch is an occurrence of a keyword, whose last byte is at lastOffset.
type keywordMatch struct {
	*keyword
	lastOffset int
}

// hashKeywordPrefix ignores the case of letters, and all but the low keywordPrefixBytes of the little-endian word.
func hashKeywordPrefix(word uint32) uint32 {
	const caseBits, goldenRatio = 0x20202020, 0x9e3779b1
	return (word | caseBits) << (32 - 8*keywordPrefixBytes) * goldenRatio >> (32 - keywordHashBits)
}

// loadPaddedWord appends zeros to a text of fewer than 4 bytes.
func loadPaddedWord(text []byte) uint32 {
	var word [4]byte
	copy(word[:], text)
	return binary.LittleEndian.Uint32(word[:])
}

func (k *keywordIndex) addKeyword(text string, keywordNumber int) {
	if len(text) < keywordPrefixBytes-1 {
		panic("embedded secret rules: keyword " + text + " is too short")
	}
	added := &keyword{text, keywordNumber}
	for nextByte := range 256 {
		hash, mask := hashKeywordPrefix(loadPaddedWord(append([]byte(text), byte(nextByte)))), uint16(math.MaxUint16)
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
	for rest := k.skipToCandidate(text); len(rest) > 0; rest = k.skipToCandidate(rest[1:]) {
		number := k.bucketNumbers[hashKeywordPrefix(loadPaddedWord(rest))]
		if number == 0 {
			continue
		}
		for _, candidate := range k.buckets[number-1] {
			if hasFoldedPrefix(rest, candidate.text) {
				matches = append(matches, keywordMatch{candidate, len(text) - len(rest) + len(candidate.text) - 1})
			}
		}
	}
	slices.SortStableFunc(matches, func(a, b keywordMatch) int { return cmp.Compare(a.lastOffset, b.lastOffset) })
	return matches
}

// skipToCandidate drops the start of text, until that can begin a keyword or fewer than 4 bytes remain.
func (k *keywordIndex) skipToCandidate(text []byte) []byte {
	testWord := func(word uint32) uint32 { return uint32(k.nextByteMasks[hashKeywordPrefix(word)]) >> (word >> 24 & 15) }
	offset := 0
	for ; offset+8 <= len(text); offset += 4 {
		words := binary.LittleEndian.Uint64(text[offset : offset+8])
		if (testWord(uint32(words))|testWord(uint32(words>>8))|testWord(uint32(words>>16))|testWord(uint32(words>>24)))&1 != 0 {
			break
		}
	}
	for offset+4 <= len(text) && testWord(binary.LittleEndian.Uint32(text[offset:]))&1 == 0 {
		offset++
	}
	return text[offset:]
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

package evidence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/klauspost/compress/s2"
)

// Digests and identifiers in hexadecimal are most of what LZ77 cannot remove from logs. Storing them as bytes leaves
// little for an entropy coder, which takes most of zstd's time. The format of such an item is:
//
//	hexRunFormat (1 byte) | length (uvarint), the bytes of all runs | S2 block of the remaining text
//
// In the remaining text, runMarker and a count of groups replace each run of lower-case digits.
const (
	// hexRunFormat differs from the first byte of a zstd frame.
	hexRunFormat = 1
	runMarker    = 0
	// A run consists of groups of groupDigits digits, which take groupBytes bytes.
	groupDigits, groupBytes = 8, 4
	minRunDigits            = 2 * groupDigits
	maxRunGroups            = math.MaxUint8
)

var errMalformedRuns = errors.New("hexadecimal runs do not match their markers or the item's size")

// eachByte multiplies a byte into all bytes of a word.
const eachByte = 0x0101010101010101

// isHexGroup reports whether all bytes of word are lower-case hexadecimal digits.
func isHexGroup(word uint64) bool { return expandGroup(contractGroup(word)) == word }

// contractGroup converts eight digits to four bytes. Both are in little-endian order.
func contractGroup(word uint64) uint32 {
	nibbles := (word&(0x0f*eachByte) + 9*(word>>6&eachByte)) & (0x0f * eachByte)
	pairs := (nibbles<<4 | nibbles>>8) & 0x00ff00ff00ff00ff
	quads := (pairs | pairs>>8) & 0x0000ffff0000ffff
	return uint32(quads | quads>>16)
}

// expandGroup is the inverse of contractGroup.
func expandGroup(group uint32) uint64 {
	quads := (uint64(group) | uint64(group)<<16) & 0x0000ffff0000ffff
	pairs := (quads | quads<<8) & 0x00ff00ff00ff00ff
	nibbles := (pairs>>4 | pairs<<8) & (0x0f * eachByte)
	letters := (nibbles + 6*eachByte) >> 4 & eachByte
	return nibbles + '0'*eachByte + ('a'-'0'-10)*letters
}

func isHexDigit(character byte) bool { return character-'0' < 10 || character-'a' < 6 }

// splitHexRuns appends the runs of content to runs, and the remaining text to text.
func splitHexRuns(content, runs, text []byte) (extendedRuns, extendedText []byte) {
	copiedSize := 0
	// Each run of minRunDigits covers one of the groups that this loop tests.
	for offset := 0; offset+groupDigits <= len(content); offset += groupDigits {
		if !isHexGroup(binary.LittleEndian.Uint64(content[offset:])) {
			continue
		}
		start := offset
		for start > copiedSize && isHexDigit(content[start-1]) {
			start--
		}
		end, previousSize := start, len(runs)
		for limit := min(len(content), start+maxRunGroups*groupDigits); end+groupDigits <= limit; end += groupDigits {
			word := binary.LittleEndian.Uint64(content[end:])
			group := contractGroup(word)
			if expandGroup(group) != word {
				break
			}
			runs = binary.LittleEndian.AppendUint32(runs, group)
		}
		if end-start < minRunDigits {
			runs = runs[:previousSize]
			continue
		}
		text = append(append(text, content[copiedSize:start]...), runMarker, byte((end-start)/groupDigits))
		copiedSize, offset = end, end-groupDigits
	}
	return runs, append(text, content[copiedSize:]...)
}

// packHexRuns returns content in hexRunFormat. It returns nil unless the runs are at least a third of the result,
// which bounds the bytes that zstd could have saved.
func packHexRuns(content []byte) []byte {
	if bytes.IndexByte(content, runMarker) >= 0 {
		return nil
	}
	runBuffer, textBuffer := acquireBuffer(len(content)/2), acquireBuffer(len(content))
	defer recycleBuffer(runBuffer)
	defer recycleBuffer(textBuffer)
	runs, text := splitHexRuns(content, (*runBuffer)[:0], (*textBuffer)[:0])
	if len(runs) == 0 {
		return nil
	}
	blockBuffer := acquireBuffer(s2.MaxEncodedLen(len(text)))
	defer recycleBuffer(blockBuffer)
	block := s2.Encode(*blockBuffer, text)
	if len(block) > 2*len(runs) {
		return nil
	}
	packed := append(make([]byte, 0, 1+binary.MaxVarintLen32+len(runs)+len(block)), hexRunFormat)
	return append(append(binary.AppendUvarint(packed, uint64(len(runs))), runs...), block...)
}

// unpackHexRuns fills content from an untrusted item in hexRunFormat.
func unpackHexRuns(packed, content []byte) error {
	runsSize, prefixSize := binary.Uvarint(packed[1:])
	if prefixSize <= 0 || runsSize > uint64(len(packed)-1-prefixSize) {
		return errMalformedRuns
	}
	runs, block := packed[1+prefixSize:][:runsSize], packed[1+prefixSize:][runsSize:]
	textSize, err := s2.DecodedLen(block)
	if err != nil || textSize > len(content) {
		return errMalformedRuns
	}
	// The text starts at the end of content, where the output reaches each byte only after it was read.
	text, err := s2.Decode(content[len(content)-textSize:], block)
	if err != nil {
		return fmt.Errorf("decode S2 block: %w", err)
	}
	for {
		marker := bytes.IndexByte(text, runMarker)
		if marker < 0 {
			break
		}
		if marker+1 == len(text) {
			return errMalformedRuns
		}
		groupCount := int(text[marker+1])
		content, text = content[copy(content, text[:marker]):], text[marker+2:]
		if groupCount*groupBytes > len(runs) || groupCount*groupDigits > len(content)-len(text) {
			return errMalformedRuns
		}
		for range groupCount {
			binary.LittleEndian.PutUint64(content, expandGroup(binary.LittleEndian.Uint32(runs)))
			content, runs = content[groupDigits:], runs[groupBytes:]
		}
	}
	if len(runs) > 0 || len(text) != len(content) {
		return errMalformedRuns
	}
	return nil
}

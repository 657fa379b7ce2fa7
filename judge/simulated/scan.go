package simulated

import (
	"bytes"
	"encoding/binary"
)

const (
	lowBits  = 0x0101010101010101
	highBits = 0x80 * lowBits
	caseBits = 0x20 * lowBits

	trigramLength = 3
	blockLength   = 32
)

// findTrigram returns the first offset at which text has the three lower-case ASCII letters of trigram, in any
// case, or -1. This loop reads every byte of every bundle. It tests eight offsets per machine word, so its speed
// does not depend on how frequent the first letter is, as that of bytes.Index does. See journal/justifications.md.
func findTrigram(text []byte, trigram string) int {
	first, second, third := uint64(trigram[0])*lowBits, uint64(trigram[1])*lowBits, uint64(trigram[2])*lowBits
	offset := 0
	for {
		for ; offset+blockLength+trigramLength-1 <= len(text); offset += blockLength {
			block := (*[blockLength + trigramLength - 1]byte)(text[offset:])
			matches := matchWord(block[0:], first, second, third) | matchWord(block[8:], first, second, third) |
				matchWord(block[16:], first, second, third) | matchWord(block[24:], first, second, third)
			if matches&highBits != 0 {
				break
			}
		}
		for end := offset + blockLength; offset < end; offset++ {
			if offset+trigramLength > len(text) {
				return -1
			}
			if text[offset]|0x20 == trigram[0] && bytes.EqualFold(text[offset:offset+trigramLength], []byte(trigram)) {
				return offset
			}
		}
	}
}

// matchWord sets the high bit of some byte if the trigram starts at one of the first eight offsets of window.
func matchWord(window []byte, first, second, third uint64) uint64 {
	difference := ((binary.LittleEndian.Uint64(window) ^ first) |
		(binary.LittleEndian.Uint64(window[1:]) ^ second) |
		(binary.LittleEndian.Uint64(window[2:]) ^ third)) &^ caseBits
	return (difference - lowBits) &^ difference
}

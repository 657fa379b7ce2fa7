package secrets

import "math/bits"

const (
	// wordBits bytes of text have one word in each bitmap.
	wordBits = 64
	// The bitmaps of groupEncodings are followed by those of the two symbols of the prefix 0x.
	hexBitmapIndex, zeroBitmapIndex, xBitmapIndex = 4, 6, 7
)

var groupEncodings = [...]*runEncoding{
	&base64Encoding,
	&base64URLEncoding,
	&base32Encoding,
	&lowerCaseBase32Encoding,
	hexBitmapIndex: &hexEncoding,
	&ascii85Encoding,
}

// bitmapBits has, for each symbol, a 1 in the byte at the index of each bitmap that includes it.
var bitmapBits = func() (table [256]uint64) {
	for index, encoding := range groupEncodings {
		for symbol, isMember := range encoding.alphabet {
			if isMember {
				table[symbol] |= 1 << (8 * index)
			}
		}
	}
	table['0'] |= 1 << (8 * zeroBitmapIndex)
	table['x'] |= 1 << (8 * xBitmapIndex)
	return table
}()

// buildGroupBitmaps returns for each of groupEncodings a word whose bit n tells whether text[offset+n] is in a group.
func buildGroupBitmaps(text []byte, offset int) (bitmaps [8]uint64) {
	var chunk [wordBits]byte
	copy(chunk[:], text[offset:])
	for index := range bitmaps {
		b, t := (*[blockBytes]byte)(chunk[index*blockBytes:]), &bitmapBits
		low, high := t[b[0]]+2*t[b[1]]+4*(t[b[2]]+2*t[b[3]]), t[b[4]]+2*t[b[5]]+4*(t[b[6]]+2*t[b[7]])
		bitmaps[index] = low + 16*high
	}
	transposeBytes(&bitmaps)

	precedesX, followsDigit := bitmaps[xBitmapIndex]>>1, bitmaps[hexBitmapIndex]<<1
	if offset+wordBits < len(text) && text[offset+wordBits] == 'x' {
		precedesX |= 1 << (wordBits - 1)
	}
	if offset > 0 && hexAlphabet[text[offset-1]] {
		followsDigit |= 1
	}
	bitmaps[hexBitmapIndex] &^= bitmaps[zeroBitmapIndex] & precedesX &^ followsDigit
	return bitmaps
}

// transposeBytes exchanges byte i of word j with byte j of word i.
func transposeBytes(w *[8]uint64) {
	exchange := func(low, high uint64, shift uint, mask uint64) (uint64, uint64) {
		difference := (low>>shift ^ high) & mask
		return low ^ difference<<shift, high ^ difference
	}
	for index := range 4 {
		w[index], w[index+4] = exchange(w[index], w[index+4], 32, 0x00000000ffffffff)
	}
	for _, index := range [...]int{0, 1, 4, 5} {
		w[index], w[index+2] = exchange(w[index], w[index+2], 16, 0x0000ffff0000ffff)
	}
	for index := 0; index < 8; index += 2 {
		w[index], w[index+1] = exchange(w[index], w[index+1], 8, 0x00ff00ff00ff00ff)
	}
}

// groupFilter finds, in the bitmap of one alphabet, the sequences of equally wide groups that joinGroups may accept.
// It has no unpredictable branch for a group, which a search in the bytes has at both of its ends.
//
// Invariant: it reports every sequence that has minRunLength symbols together with two shorter neighbors, unless that
// is one group of fewer than minRunLength/2. It ignores the separators, so it reports others too.
type groupFilter struct {
	// The current word begins at offset. starts and ends have its unread first symbols, and bytes after a last one.
	offset       int
	starts, ends uint64
	// carry is the last bit of the current word.
	carry uint64
	// groupStart is the start of the group that the next of ends completes.
	groupStart int
	// The latest sequence begins at sequenceStart, and has symbolCount symbols in groups of width.
	sequenceStart, width, symbolCount int
	// examinedEnd is the end of the latest sequence that the caller has examined.
	examinedEnd int
}

func (f *groupFilter) loadWord(word uint64, offset int) {
	followers := word<<1 | f.carry
	f.offset, f.starts, f.ends = offset, word&^followers, followers&^word
	if f.carry == 0 {
		f.groupStart, f.starts = offset+bits.TrailingZeros64(f.starts), f.starts&(f.starts-1)
	}
	f.carry = word >> (wordBits - 1)
}

// findCandidate reads the current word until the latest sequence is a candidate, and returns false at its end.
func (f *groupFilter) findCandidate() (isFound bool) {
	starts, ends, groupStart := f.starts, f.ends, f.groupStart
	sequenceStart, width, symbolCount := f.sequenceStart, f.width, f.symbolCount
	for ends != 0 {
		end := f.offset + bits.TrailingZeros64(ends)
		if end-groupStart != width {
			sequenceStart, symbolCount = groupStart, 0
		}
		width = end - groupStart
		symbolCount += width
		groupStart, starts, ends = f.offset+bits.TrailingZeros64(starts), starts&(starts-1), ends&(ends-1)
		if symbolCount+2*(width-1) >= minRunLength && symbolCount >= minRunLength/2 && end > f.examinedEnd {
			isFound = true
			break
		}
	}
	f.starts, f.ends, f.groupStart = starts, ends, groupStart
	f.sequenceStart, f.width, f.symbolCount = sequenceStart, width, symbolCount
	return isFound
}

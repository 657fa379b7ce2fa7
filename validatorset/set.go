// Package validatorset provides a fixed-size set of validator indexes and its bitmap encoding.
package validatorset

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
)

// MaxValidators is the largest supported committee.
const MaxValidators = 256

// Set is a set of validator indexes below MaxValidators. It is a comparable value; the zero value is empty.
type Set [MaxValidators / 64]uint64

// New returns the set of the given indexes.
func New(indexes ...int) Set {
	var set Set
	for _, index := range indexes {
		set.Add(index)
	}
	return set
}

// NewRange returns the set of all indexes below validatorCount.
func NewRange(validatorCount int) Set {
	var set Set
	for index := range set {
		if count := validatorCount - 64*index; count > 0 {
			set[index] = 1<<count - 1 // A shift by 64 or more gives 0.
		}
	}
	return set
}

// Decode parses a bitmap in which validator i is bit i%8 of byte i/8.
// Each set has one encoding: trailing zero bytes are an error.
func Decode(bitmap []byte, validatorCount int) (Set, error) {
	var set Set
	if len(bitmap) == 0 {
		return set, nil
	}
	lastByte := bitmap[len(bitmap)-1]
	if lastByte == 0 {
		return set, fmt.Errorf("validator bitmap of %d bytes ends in a zero byte", len(bitmap))
	}
	if highest := (len(bitmap)-1)*8 + bits.Len8(lastByte) - 1; highest >= min(validatorCount, MaxValidators) {
		return set, fmt.Errorf("validator bitmap contains index %d, but there are %d validators", highest, validatorCount)
	}
	for offset, value := range bitmap {
		set[offset/8] |= uint64(value) << (offset % 8 * 8)
	}
	return set, nil
}

// Encode returns the bitmap that Decode parses.
func (s Set) Encode() []byte { return s.AppendEncoded(nil) }

// GetEncodedSize returns the length of the bitmap.
func (s *Set) GetEncodedSize() int {
	for index := len(s) - 1; index >= 0; index-- {
		if s[index] != 0 {
			return index*8 + (bits.Len64(s[index])+7)/8
		}
	}
	return 0
}

// AppendEncoded appends the bitmap to encoded.
func (s *Set) AppendEncoded(encoded []byte) []byte {
	end := len(encoded) + s.GetEncodedSize()
	for index := 0; len(encoded) < end; index++ {
		encoded = binary.LittleEndian.AppendUint64(encoded, s[index])
	}
	return encoded[:end]
}

// Add inserts index.
func (s *Set) Add(index int) { s[index>>6] |= 1 << (index & 63) }

// Remove deletes index.
func (s *Set) Remove(index int) { s[index>>6] &^= 1 << (index & 63) }

// Contains reports whether index is a member.
func (s Set) Contains(index int) bool { return s[index>>6]&(1<<(index&63)) != 0 }

// IsEmpty reports whether the set has no member.
func (s Set) IsEmpty() bool { return s[0]|s[1]|s[2]|s[3] == 0 }

// The operations below spell out the four words, because the compiler unrolls no loop.

// Count returns the number of members.
func (s Set) Count() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// CountCommon returns the number of members that are also in both a and b.
func (s *Set) CountCommon(a, b *Set) int {
	return bits.OnesCount64(s[0]&a[0]&b[0]) + bits.OnesCount64(s[1]&a[1]&b[1]) + bits.OnesCount64(s[2]&a[2]&b[2]) + bits.OnesCount64(s[3]&a[3]&b[3])
}

// Union returns the members of either set.
func (s Set) Union(other Set) Set {
	return Set{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

// Intersect returns the members of both sets.
func (s Set) Intersect(other Set) Set {
	return Set{s[0] & other[0], s[1] & other[1], s[2] & other[2], s[3] & other[3]}
}

// Subtract returns the members of s that are not in other.
func (s Set) Subtract(other Set) Set {
	return Set{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

// All iterates over the members in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(index*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// AddAll adds the members of other, without copies of the sets.
func (s *Set) AddAll(other *Set) {
	s[0], s[1], s[2], s[3] = s[0]|other[0], s[1]|other[1], s[2]|other[2], s[3]|other[3]
}

// RemoveAll removes the members of other, without copies of the sets.
func (s *Set) RemoveAll(other *Set) {
	s[0], s[1], s[2], s[3] = s[0]&^other[0], s[1]&^other[1], s[2]&^other[2], s[3]&^other[3]
}

// CountUnion is Count of a union, without copies of the sets.
func (s *Set) CountUnion(other *Set) int {
	return bits.OnesCount64(s[0]|other[0]) + bits.OnesCount64(s[1]|other[1]) + bits.OnesCount64(s[2]|other[2]) + bits.OnesCount64(s[3]|other[3])
}

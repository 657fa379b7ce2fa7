package checker

import (
	"math/big"
	"slices"
)

// members is a set of validator indexes, one bit each. Its operations return new sets.
type members struct{ bits *big.Int }

func decodeMembers(bitmap []byte) members {
	bigEndian := slices.Clone(bitmap)
	slices.Reverse(bigEndian)
	return members{new(big.Int).SetBytes(bigEndian)}
}

func newMembers(indexes ...int) members {
	set := members{new(big.Int)}
	for _, index := range indexes {
		set.bits.SetBit(set.bits, index, 1)
	}
	return set
}

func (m members) contains(index int) bool { return m.bits.Bit(index) == 1 }

func (m members) union(other members) members { return members{new(big.Int).Or(m.bits, other.bits)} }

func (m members) intersect(other members) members {
	return members{new(big.Int).And(m.bits, other.bits)}
}

func (m members) subtract(other members) members {
	return members{new(big.Int).AndNot(m.bits, other.bits)}
}

func (m members) equals(other members) bool { return m.bits.Cmp(other.bits) == 0 }

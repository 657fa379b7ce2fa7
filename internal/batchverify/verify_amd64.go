package batchverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"
)

const (
	// maxEquationEntries keeps the tables within the second-level cache. With the base point, the keys fill whole groups.
	maxEquationEntries = 12*laneCount - 1
	// weightBytes makes an invalid batch pass with a probability of 2^-128.
	weightBytes = 16
	// A scalar has signed digits of digitBits, and a weight's last one is its carry.
	digitBits, scalarDigitCount, weightDigitCount = 4, 64, 2*weightBytes + 1
)

// termGroup holds one term of the equation per lane.
type termGroup struct {
	table   multiples
	digits  [scalarDigitCount][laneCount]int8
	encoded [laneCount][32]byte
}

type termGroups [(maxEquationEntries + 1) / laneCount]termGroup

// equation is 8 * (sum(z*R) + sum(z*k*A) - sum(z*S)*B) = 0, with a random weight z for each entry.
// Its size puts it at the start of a page, and every field keeps the alignment of a vector.
type equation struct {
	sum                  accumulator
	nonceTerms, keyTerms termGroups
	weights              [maxEquationEntries * weightBytes]byte
}

var equations = sync.Pool{New: func() any { return new(equation) }}

// IsSupported reports whether ConfirmBatch can confirm anything on this processor.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA }

// ConfirmBatch reports true only if all entries are valid. A false result says nothing about any of them.
func ConfirmBatch(entries []Entry) bool {
	if !IsSupported() {
		return false
	}
	e := equations.Get().(*equation)
	defer equations.Put(e)
	for chunk := range slices.Chunk(entries, maxEquationEntries) {
		if !e.setTerms(chunk) || !e.checkTerms(e.nonceTerms.padGroups(len(chunk)), e.keyTerms.padGroups(len(chunk)+1)) {
			return false
		}
	}
	return true
}

// setTerms reports false if a signature's S is not canonical.
func (e *equation) setTerms(entries []Entry) bool {
	_, _ = rand.Read(e.weights[:len(entries)*weightBytes]) // crypto/rand.Read never returns an error.
	var baseFactor, weight, response, challenge scalar.Scalar
	for index, entry := range entries {
		if _, err := response.SetCanonicalBytes(entry.Signature[32:]); err != nil {
			return false
		}
		var hashed [96]byte
		var paddedWeight [32]byte
		nonce := (*[32]byte)(entry.Signature[:32])
		copy(hashed[:], nonce[:])
		copy(hashed[32:], entry.PublicKey[:])
		copy(hashed[64:], entry.Message[:])
		copy(paddedWeight[:weightBytes], e.weights[index*weightBytes:])
		digest := sha512.Sum512(hashed[:])
		_, _ = challenge.SetBytesModOrderWide(digest[:]) // Both fail only for other lengths.
		_, _ = weight.SetBits(paddedWeight[:])
		e.nonceTerms.setTerm(index, nonce, &weight)
		e.keyTerms.setTerm(index, entry.PublicKey, challenge.Mul(&challenge, &weight))
		baseFactor.Add(&baseFactor, response.Mul(&response, &weight))
	}
	e.keyTerms.setTerm(len(entries), (*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), baseFactor.Neg(&baseFactor))
	return true
}

func (g *termGroups) setTerm(index int, point *[32]byte, factor *scalar.Scalar) {
	group, lane := &g[index/laneCount], index%laneCount
	group.encoded[lane] = *point
	for position, digit := range factor.ToRadix16() {
		group.digits[position][lane] = digit
	}
}

// padGroups returns the groups of the first termCount terms, whose remaining lanes it fills with terms of factor 0.
func (g *termGroups) padGroups(termCount int) []termGroup {
	for ; termCount%laneCount != 0; termCount++ {
		g.setTerm(termCount, (*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), &scalar.Scalar{})
	}
	return g[:termCount/laneCount]
}

// checkTerms sums each lane by Straus's method, in which all terms share the doublings.
func (e *equation) checkTerms(nonceTerms, keyTerms []termGroup) bool {
	if !e.computeTables(nonceTerms) || !e.computeTables(keyTerms) {
		return false
	}
	e.sum.points = identity
	for position := scalarDigitCount - 1; position >= 0; position-- {
		e.sum.doublePoints(digitBits)
		if e.addDigits(keyTerms, position); position < weightDigitCount {
			e.addDigits(nonceTerms, position)
		}
	}
	return e.sum.hasSmallOrderTotal()
}

func (e *equation) computeTables(groups []termGroup) bool {
	for index := range groups {
		if !e.sum.decodePoints(&groups[index].encoded) {
			return false
		}
		e.sum.computeMultiples(&groups[index].table)
	}
	return true
}

func (e *equation) addDigits(groups []termGroup, position int) {
	for index := range groups {
		selectMultiples(&e.sum.selected, &groups[index].table, &groups[index].digits[position])
		e.sum.addPoints(&e.sum.selected)
	}
}

package batchverify

import "encoding/binary"

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is an integer modulo p = 2^255-19, in little-endian radix 2^51.
type limbs [5]uint64

// elements holds one field element per lane. Invariant: each limb is below 2^51 + 2^18, so it fits the 52 bits that IFMA multiplies.
type elements [len(limbs{})][laneCount]uint64

// The result of these three functions may be an operand.

//go:noescape
func addElements(result, a, b *elements)

//go:noescape
func subtractElements(result, a, b *elements)

//go:noescape
func multiplyElements(result, a, b *elements)

var (
	zero, one    = newElements(limbs{}), newElements(limbs{1})
	curveD       = newElements(limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575})
	sqrtMinusOne = newElements(limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133})
)

func newElements(value limbs) *elements {
	e := new(elements)
	for lane := range laneCount {
		e.setLane(lane, value)
	}
	return e
}

// decodeLimbs ignores the highest bit.
func decodeLimbs(encoded *[32]byte) (value limbs) {
	for index := range value {
		offset := min(index*limbBits/8, len(encoded)-8)
		value[index] = binary.LittleEndian.Uint64(encoded[offset:]) >> (index*limbBits - 8*offset) & limbMask
	}
	return value
}

func (e *elements) setLane(lane int, value limbs) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

// reduceLane returns the lane's canonical value, which is below p.
func (e *elements) reduceLane(lane int) (value limbs) {
	carry := uint64(19) // The value is below 2p, and at least p exactly if adding 19 carries into bit 255.
	for index := range value {
		carry = (e[index][lane] + carry) >> limbBits
	}
	carry *= 19
	for index := range value {
		sum := e[index][lane] + carry
		value[index], carry = sum&limbMask, sum>>limbBits
	}
	return value
}

// squareAndMultiply sets result to base^(2^squareCount) * factor. squareCount is at least 1.
func squareAndMultiply(result, base *elements, squareCount int, factor *elements) {
	var power elements
	multiplyElements(&power, base, base)
	for range squareCount - 1 {
		multiplyElements(&power, &power, &power)
	}
	multiplyElements(result, &power, factor)
}

// raiseToRootExponent sets result to x^((p-5)/8), which is x^(2^252-3). onesN is x^(2^N-1).
func raiseToRootExponent(result, x *elements) {
	var power, ones10, ones50 elements
	squareAndMultiply(&power, x, 1, x)
	squareAndMultiply(&power, &power, 2, &power)
	squareAndMultiply(&power, &power, 1, x)
	squareAndMultiply(&ones10, &power, 5, &power)
	squareAndMultiply(&power, &ones10, 10, &ones10)
	squareAndMultiply(&power, &power, 20, &power)
	squareAndMultiply(&ones50, &power, 10, &ones10)
	squareAndMultiply(&power, &ones50, 50, &ones50)
	squareAndMultiply(&power, &power, 100, &power)
	squareAndMultiply(&power, &power, 50, &ones50)
	squareAndMultiply(result, &power, 2, x)
}

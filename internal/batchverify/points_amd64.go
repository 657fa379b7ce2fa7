package batchverify

// points holds one point of edwards25519 per lane, in the extended coordinates of RFC 8032, section 5.1.4, whose formulas are complete.
type points struct{ x, y, z, t elements }

// addends is the form of points that addPoints takes.
type addends struct{ yPlusX, yMinusX, twoZ, twoDT elements }

// multiples holds 0 to 8 times some points.
type multiples [9]addends

var identity = points{y: *one, z: *one}

// selectMultiples takes digits from -8 to 8. Its time depends on no input, although none is secret.
//
//go:noescape
func selectMultiples(result *addends, table *multiples, digits *[laneCount]int8)

// decodePoints follows RFC 8032, section 5.1.3. It also reports false if x is 0, which no honest signer produces.
func (p *points) decodePoints(encoded *[laneCount][32]byte) bool {
	for lane := range laneCount {
		y := decodeLimbs(&encoded[lane])
		if p.y.setLane(lane, y); p.y.reduceLane(lane) != y {
			return false
		}
	}
	var u, v, vSquared, uvCubed, square, other elements
	multiplyElements(&u, &p.y, &p.y)
	multiplyElements(&v, &u, curveD)
	subtractElements(&u, &u, one)
	addElements(&v, &v, one)
	multiplyElements(&vSquared, &v, &v)
	multiplyElements(&uvCubed, &vSquared, &v)
	multiplyElements(&uvCubed, &uvCubed, &u)
	squareAndMultiply(&other, &vSquared, 1, &uvCubed)
	raiseToRootExponent(&p.x, &other)
	multiplyElements(&p.x, &p.x, &uvCubed)

	squareAndMultiply(&square, &p.x, 1, &v)
	multiplyElements(&other, &p.x, sqrtMinusOne)
	for lane := range laneCount {
		if square.reduceLane(lane) != u.reduceLane(lane) {
			p.x.setLane(lane, other.reduceLane(lane))
		}
	}
	squareAndMultiply(&square, &p.x, 1, &v)
	subtractElements(&other, zero, &p.x)
	for lane := range laneCount {
		x := p.x.reduceLane(lane)
		if square.reduceLane(lane) != u.reduceLane(lane) || x == (limbs{}) {
			return false
		}
		if byte(x[0]&1) != encoded[lane][31]>>7 {
			p.x.setLane(lane, other.reduceLane(lane))
		}
	}
	p.z = *one
	multiplyElements(&p.t, &p.x, &p.y)
	return true
}

func (a *addends) setPoints(p *points) {
	addElements(&a.yPlusX, &p.y, &p.x)
	subtractElements(&a.yMinusX, &p.y, &p.x)
	addElements(&a.twoZ, &p.z, &p.z)
	multiplyElements(&a.twoDT, &p.t, curveD)
	addElements(&a.twoDT, &a.twoDT, &a.twoDT)
}

// accumulator is a sum of points with the temporaries of its formulas, which have the names of RFC 8032.
// On the stack they would be cleared in each call, and not be aligned.
type accumulator struct {
	points
	selected   addends
	e, f, g, h elements
}

func (s *accumulator) addPoints(q *addends) {
	a, b, c, d := &s.x, &s.y, &s.t, &s.z
	subtractElements(&s.e, &s.y, &s.x)
	addElements(&s.h, &s.y, &s.x)
	multiplyElements(d, &s.z, &q.twoZ)
	multiplyElements(c, &s.t, &q.twoDT)
	multiplyElements(a, &s.e, &q.yMinusX)
	multiplyElements(b, &s.h, &q.yPlusX)
	subtractElements(&s.f, d, c)
	addElements(&s.g, d, c)
	subtractElements(&s.e, b, a)
	addElements(&s.h, b, a)
	s.completePoints(true)
}

// doublePoints doubles count times.
func (s *accumulator) doublePoints(count int) {
	for a, b, c := &s.x, &s.y, &s.z; count > 0; count-- {
		addElements(&s.e, &s.x, &s.y)
		multiplyElements(a, &s.x, &s.x)
		multiplyElements(b, &s.y, &s.y)
		multiplyElements(c, &s.z, &s.z)
		multiplyElements(&s.e, &s.e, &s.e)
		addElements(&s.h, a, b)
		subtractElements(&s.g, a, b)
		addElements(c, c, c)
		subtractElements(&s.e, &s.h, &s.e)
		addElements(&s.f, c, &s.g)
		s.completePoints(count == 1)
	}
}

func (s *accumulator) completePoints(needsT bool) {
	multiplyElements(&s.y, &s.g, &s.h)
	multiplyElements(&s.x, &s.e, &s.f)
	multiplyElements(&s.z, &s.f, &s.g)
	if needsT {
		multiplyElements(&s.t, &s.e, &s.h)
	}
}

// computeMultiples fills table with the multiples of the sum, which it overwrites.
func (s *accumulator) computeMultiples(table *multiples) {
	table[0].setPoints(&identity)
	table[1].setPoints(&s.points)
	for factor := 2; factor < len(table); factor++ {
		s.addPoints(&table[1])
		table[factor].setPoints(&s.points)
	}
}

// hasSmallOrderTotal reports whether 8 times the total of all lanes is the identity. It overwrites the sum.
func (s *accumulator) hasSmallOrderTotal() bool {
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		shifted := s.points
		for _, coordinate := range [...]*elements{&shifted.x, &shifted.y, &shifted.z, &shifted.t} {
			for index := range coordinate {
				copy(coordinate[index][:], coordinate[index][distance:])
			}
		}
		s.selected.setPoints(&shifted)
		s.addPoints(&s.selected)
	}
	s.doublePoints(3)
	z := s.z.reduceLane(0)
	return s.x.reduceLane(0) == limbs{} && s.y.reduceLane(0) == z && z != limbs{}
}

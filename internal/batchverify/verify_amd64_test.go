package batchverify

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/pilgrim-cloud/declog/internal/require"
)

var fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func newRandom(t testing.TB) *rand.ChaCha8 {
	if !IsSupported() {
		t.Skip("the processor has no AVX-512 IFMA")
	}
	return rand.NewChaCha8([32]byte{})
}

func drawBytes(random *rand.ChaCha8) *[32]byte {
	drawn := new([32]byte)
	_, _ = random.Read(drawn[:])
	return drawn
}

func signEntries(random *rand.ChaCha8, count int) (entries []Entry) {
	for range count {
		key, message := ed25519.NewKeyFromSeed(drawBytes(random)[:]), drawBytes(random)
		entries = append(entries, Entry{(*[32]byte)(key[32:]), message, (*[64]byte)(ed25519.Sign(key, message[:]))})
	}
	return entries
}

func isValidUnderZIP215(entry Entry) bool {
	return voi.VerifyWithOptions(entry.PublicKey[:], entry.Message[:], entry.Signature[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}

func convertLimbs(value limbs) *big.Int {
	converted := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		converted.Lsh(converted, limbBits).Add(converted, new(big.Int).SetUint64(limb))
	}
	return converted
}

func TestFieldOperationsMatchBigIntegersAtTheBoundsOfTheLimbs(t *testing.T) {
	const maxLimb = 1<<limbBits + 1<<18 - 1
	random := rand.New(newRandom(t))
	drawLimbs := func() (value limbs) {
		choices := []uint64{0, 1, limbMask - 19, limbMask - 18, limbMask, limbMask + 1, maxLimb}
		usual := choices[random.IntN(len(choices))]
		for index := range value {
			value[index] = []uint64{usual, usual, usual, choices[random.IntN(len(choices))], random.Uint64N(maxLimb)}[random.IntN(5)]
		}
		return value
	}
	for name, operation := range map[string]struct {
		actual   func(result, a, b *elements)
		expected func(result, a, b *big.Int) *big.Int
	}{"add": {addElements, (*big.Int).Add}, "subtract": {subtractElements, (*big.Int).Sub}, "multiply": {multiplyElements, (*big.Int).Mul}} {
		var a, b, result elements
		for round := range 100_000 {
			lane, left, right := round%laneCount, drawLimbs(), drawLimbs()
			a.setLane(lane, left)
			b.setLane(lane, right)
			operation.actual(&result, &a, &b)
			expected := operation.expected(new(big.Int), convertLimbs(left), convertLimbs(right))
			if convertLimbs(result.reduceLane(lane)).Cmp(expected.Mod(expected, fieldPrime)) != 0 ||
				slices.ContainsFunc(result[:], func(limb [laneCount]uint64) bool { return limb[lane] > maxLimb }) {
				t.Fatalf("%s of %x and %x gives %x in lane %d, expected %x in limbs of at most %x", name, left, right, result, lane, expected, maxLimb)
			}
		}
	}
}

func TestDecodingAcceptsOnlyCanonicalPointsOfTheCurve(t *testing.T) {
	random := newRandom(t)
	for round := range 4096 {
		encoded := *drawBytes(random)
		if round < 1024 { // The values of y near 0 and p, with both signs.
			for index := range encoded {
				encoded[index] = -byte(round >> 8 & 1)
			}
			encoded[0], encoded[31] = byte(round), encoded[31]&0x7f|byte(round>>9<<7)
		}
		lanes := [laneCount][32]byte(slices.Repeat([][32]byte{*curve.ED25519_BASEPOINT_COMPRESSED}, laneCount))
		lanes[round%laneCount] = encoded
		compressed := curve.CompressedEdwardsY(encoded)
		point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
		isExpected := err == nil && compressed.IsCanonicalVartime() && !point.Add(point, point).IsIdentity()
		if isAccepted := new(points).decodePoints(&lanes); isAccepted != isExpected {
			t.Errorf("decodePoints(%x) is %t, expected %t", encoded, isAccepted, isExpected)
		}
	}
}

func TestOneInvalidEntryAtAnyIndexFailsABatchOfAnySize(t *testing.T) {
	random := newRandom(t)
	entries := signEntries(random, maxEquationEntries+2*laneCount)
	for count := 1; count <= len(entries); count++ {
		if !ConfirmBatch(entries[:count]) {
			t.Fatalf("%d valid entries are not confirmed", count)
		}
		for index, entry := range entries[:count] {
			field := [][]byte{entry.Message[:], entry.Signature[:32], entry.Signature[32:]}[random.Uint64()%3]
			bit := random.Uint64() % 256
			if field[bit/8] ^= 1 << (bit % 8); ConfirmBatch(entries[:count]) {
				t.Fatalf("%d entries are confirmed although entry %d is invalid", count, index)
			}
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func addToResponse(entry Entry, addend *big.Int) {
	response := entry.Signature[32:]
	slices.Reverse(response)
	new(big.Int).Add(new(big.Int).SetBytes(response), addend).FillBytes(response)
	slices.Reverse(response)
}

func TestErrorsThatCancelAndResponsesAboveTheOrderAreNotConfirmed(t *testing.T) {
	entries := signEntries(newRandom(t), 3)
	addToResponse(entries[0], big.NewInt(1))
	addToResponse(entries[1], big.NewInt(-1))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	addToResponse(entries[2], order)
	if ConfirmBatch(entries[:2]) || ConfirmBatch(entries[2:]) {
		t.Error("a changed response is confirmed")
	}
}

// ZIP 215 accepts a nonce with a component of small order, unlike crypto/ed25519.
func TestNoncesOfMixedOrderAreConfirmedAsUnderZIP215(t *testing.T) {
	random := newRandom(t)
	encodeMultiple := func(factor *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return require.Value(point.Add(point, torsion).MarshalBinary())
	}
	for index, torsion := range curve.EIGHT_TORSION {
		secret, nonce, message := require.Value(scalar.New().SetRandom(random)), require.Value(scalar.New().SetRandom(random)), drawBytes(random)
		publicKey, encodedNonce := encodeMultiple(secret, curve.EIGHT_TORSION[0]), encodeMultiple(nonce, torsion)
		digest := sha512.Sum512(slices.Concat(encodedNonce, publicKey, message[:]))
		response := require.Value(scalar.NewFromBytesModOrderWide(digest[:]))
		response.Mul(response, secret).Add(response, nonce)
		entry := Entry{(*[32]byte)(publicKey), message, (*[64]byte)(append(encodedNonce, require.Value(response.MarshalBinary())...))}
		if isConfirmed, isValid := ConfirmBatch([]Entry{entry}), isValidUnderZIP215(entry); !isConfirmed || !isValid {
			t.Errorf("with torsion point %d, ConfirmBatch is %t and ZIP 215 gives %t, expected true", index, isConfirmed, isValid)
		}
	}
}

func BenchmarkBatch(b *testing.B) {
	for _, count := range []int{1, 2, 3, 7, 16, 43, 64, 256} {
		entries := signEntries(newRandom(b), count)
		b.Run(fmt.Sprint("vector/", count), func(b *testing.B) {
			for b.Loop() {
				if !ConfirmBatch(entries) {
					b.Fatal("the batch is not confirmed")
				}
			}
		})
	}
}

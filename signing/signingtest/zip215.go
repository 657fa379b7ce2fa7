package signingtest

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// nonCanonicalPoints are the encodings of small-order points with an unreduced y, or with the sign bit set for x = 0.
var nonCanonicalPoints = []string{
	"0100000000000000000000000000000000000000000000000000000000000080",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
}

// ListEdgeSignatures returns the Ed25519 signatures on which implementations disagree, as the holder of key can make them.
// Under ZIP 215, R may have a small order, a small-order component or a non-canonical encoding, but S must be reduced.
// They reveal key.
func ListEdgeSignatures(key signing.PrivateKey, message signing.Digest) (valid, invalid [][]byte) {
	expanded := sha512.Sum512(key[:ed25519.SeedSize])
	expanded[0] &= 248
	expanded[31] = expanded[31]&63 | 64
	secret := require.Value(scalar.NewFromBytesModOrder(expanded[:32]))
	addSignature := func(encodedR []byte, nonce uint64) {
		digest := sha512.Sum512(slices.Concat(encodedR, key.GetPublicKey(), message[:]))
		s := require.Value(scalar.NewFromBytesModOrderWide(digest[:]))
		s.Add(s.Mul(s, secret), scalar.NewFromUint64(nonce))
		valid = append(valid, slices.Concat(encodedR, require.Value(s.MarshalBinary())))
	}
	for _, torsion := range curve.EIGHT_TORSION {
		addSignature(require.Value(torsion.MarshalBinary()), 0)
		addSignature(require.Value(curve.NewEdwardsPoint().Add(torsion, curve.ED25519_BASEPOINT_POINT).MarshalBinary()), 1)
	}
	for _, encoded := range nonCanonicalPoints {
		addSignature(require.Value(hex.DecodeString(encoded)), 0)
	}
	return valid, [][]byte{addGroupOrder(valid[1]), addGroupOrder(key.Sign(message))}
}

// addGroupOrder returns signature with S + L, which satisfies the same equation.
func addGroupOrder(signature []byte) []byte {
	result, carry := slices.Clone(signature), 0
	for index, digit := range require.Value(scalar.BASEPOINT_ORDER.MarshalBinary()) {
		carry += int(result[32+index]) + int(digit)
		result[32+index], carry = byte(carry), carry>>8
	}
	return result
}

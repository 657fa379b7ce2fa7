package signing_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestEdgeSignaturesHaveOneResultInEveryBatch(t *testing.T) {
	key, message := genesistest.DeriveKey("signer"), signing.Hash("test")
	publicKey := require.Value(signing.ParsePublicKey(key.GetPublicKey()))
	valid, invalid := signingtest.ListEdgeSignatures(key, message)
	ordinary := signing.Claim{Key: publicKey, Message: message, Signature: key.Sign(message)}
	if !slices.Equal(ordinary.Signature, ed25519.Sign(ed25519.PrivateKey(key), message[:])) {
		t.Error("the signature differs from that of crypto/ed25519")
	}
	forged := signing.Claim{Key: publicKey, Message: signing.Hash("other"), Signature: ordinary.Signature}
	for index, signature := range slices.Concat(valid, invalid) {
		claim := signing.Claim{Key: publicKey, Message: message, Signature: signature}
		// The library changes its algorithm with the size of a batch, and after a failure.
		for _, others := range [][]signing.Claim{nil, {ordinary, claim}, {ordinary, forged}, slices.Repeat([]signing.Claim{ordinary}, 200)} {
			if isValid := (signing.Ed25519Verifier{}).Verify(append([]signing.Claim{claim}, others...)...)[0]; isValid != (index < len(valid)) {
				t.Errorf("signature %x beside %d others is valid: %t", signature, len(others), isValid)
			}
		}
	}
}

func TestParsePublicKeyRefusesEverySmallOrderComponent(t *testing.T) {
	for index, torsion := range curve.EIGHT_TORSION {
		mixed := require.Value(curve.NewEdwardsPoint().Add(torsion, curve.ED25519_BASEPOINT_POINT).MarshalBinary())
		if _, err := signing.ParsePublicKey(mixed); (err == nil) != torsion.IsIdentity() {
			t.Errorf("the base point plus torsion point %d gives the error %v", index, err)
		}
		if _, err := signing.ParsePublicKey(require.Value(torsion.MarshalBinary())); err == nil {
			t.Errorf("torsion point %d is accepted", index)
		}
	}
}

// Package signingtest replaces Ed25519 with a forgeable hash, so that simulations run thousands of seeds quickly.
package signingtest

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/signing"
)

// Signer is the public key for which it produces hash signatures.
type Signer []byte

// Sign implements signing.Signer.
func (s Signer) Sign(message signing.Digest) []byte {
	digest := signing.Hash("test-signature", s, message[:])
	return bytes.Repeat(digest[:], signing.SignatureSize/len(digest))
}

// Verifier accepts exactly the signatures of Signer.
type Verifier struct{}

// Verify implements signing.Verifier.
func (Verifier) Verify(claims ...signing.Claim) []bool {
	results := make([]bool, len(claims))
	for index, claim := range claims {
		results[index] = bytes.Equal(claim.Signature, Signer(claim.Key.Bytes).Sign(claim.Message))
	}
	return results
}

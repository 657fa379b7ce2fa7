package signing

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SignatureSize is the length of a signature in bytes.
const SignatureSize = ed25519.SignatureSize

// Scope separates the signatures of different logs and epochs.
// Clients and attestors sign with epoch 0, because their signatures outlive a membership change.
type Scope struct {
	LogID Digest
	Epoch uint64
}

// BuildMessage returns the digest that a signature of the given kind covers.
func (s Scope) BuildMessage(kind string, parts ...[]byte) Digest {
	var epoch [8]byte
	binary.BigEndian.PutUint64(epoch[:], s.Epoch)
	return hashPartLists("signature/"+kind, [][]byte{s.LogID[:], epoch[:]}, parts)
}

// BuildProposalMessage returns what a client signs if it supplies no salt. See BuildSignedProposalMessage.
func BuildProposalMessage(logID, proposalID Digest, expiresAtMs int64) Digest {
	return Scope{LogID: logID}.BuildMessage("proposal", proposalID[:], binary.BigEndian.AppendUint64(nil, uint64(expiresAtMs)))
}

// Signer signs digests. It must be safe for concurrent use.
type Signer interface {
	Sign(message Digest) []byte
}

// PrivateKey is an Ed25519 Signer.
type PrivateKey ed25519.PrivateKey

// Sign implements Signer. It returns the same bytes as crypto/ed25519, in about half the time.
func (k PrivateKey) Sign(message Digest) []byte {
	return voi.Sign(voi.PrivateKey(k), message[:])
}

// GetPublicKey returns the encoded public key.
func (k PrivateKey) GetPublicKey() []byte { return k[ed25519.SeedSize:] }

// PublicKey is an Ed25519 public key. No signature verifies under a key that fails Validate.
type PublicKey struct {
	Bytes       []byte
	validate    func() error
	getExpanded func() (*voi.ExpandedPublicKey, error)
}

// OpenPublicKey is ParsePublicKey, except that the key is validated at its first use.
func OpenPublicKey(encoded []byte) *PublicKey {
	validate := sync.OnceValue(func() error { return validatePoint(encoded) })
	expand := func() (*voi.ExpandedPublicKey, error) {
		if err := validate(); err != nil {
			return nil, err
		}
		return voi.NewExpandedPublicKey(encoded)
	}
	return &PublicKey{Bytes: encoded, validate: validate, getExpanded: sync.OnceValues(expand)}
}

// ParsePublicKey returns a key that has passed Validate.
func ParsePublicKey(encoded []byte) (*PublicKey, error) {
	key := OpenPublicKey(encoded)
	if err := key.Validate(); err != nil {
		return nil, err
	}
	return key, nil
}

// Validate refuses keys that are not canonical or have a small-order component:
// anyone can sign for a small-order key, and one private key has eight mixed-order public keys.
func (k *PublicKey) Validate() error { return k.validate() }

func validatePoint(encoded []byte) error {
	compressed, err := curve.NewCompressedEdwardsYFromBytes(encoded)
	if err != nil {
		return fmt.Errorf("public key has %d bytes, expected %d", len(encoded), ed25519.PublicKeySize)
	}
	point, err := curve.NewEdwardsPoint().SetCompressedY(compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
		return errors.New("public key is not a canonical Ed25519 point of prime order")
	}
	return nil
}

// Claim is a signature to verify.
type Claim struct {
	Key       *PublicKey
	Message   Digest
	Signature []byte
}

// Equal reports whether both claims have the same signature on the same message, under one PublicKey.
func (c Claim) Equal(other Claim) bool {
	return c.Key == other.Key && c.Message == other.Message && bytes.Equal(c.Signature, other.Signature)
}

// Verifier verifies signatures. It must be safe for concurrent use.
type Verifier interface {
	// Verify reports for each claim whether it is valid. The result does not depend on the other claims.
	Verify(claims ...Claim) []bool
}

// Ed25519Verifier applies the ZIP 215 rules, under which batch and single verification agree.
type Ed25519Verifier struct{}

// minBatchSize is the number of claims from which a batch is faster than single verifications.
const minBatchSize = 3

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

var batchVerifiers = sync.Pool{New: func() any { return voi.NewBatchVerifier() }}

// Verify implements Verifier.
func (Ed25519Verifier) Verify(claims ...Claim) []bool {
	if len(claims) < minBatchSize {
		results := make([]bool, len(claims))
		for index, claim := range claims {
			key, err := claim.Key.getExpanded()
			results[index] = err == nil && voi.VerifyExpandedWithOptions(key, claim.Message[:], claim.Signature, zip215Options)
		}
		return results
	}
	batch := batchVerifiers.Get().(*voi.BatchVerifier).Reset()
	defer batchVerifiers.Put(batch)
	for index := range claims {
		claim := &claims[index]
		key, _ := claim.Key.getExpanded() // A nil key makes the claim invalid.
		batch.AddExpandedWithOptions(key, claim.Message[:], claim.Signature, zip215Options)
	}
	_, results := batch.Verify(nil)
	return results
}

package signing

import (
	"context"
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Key is an Ed25519 key whose private half may be outside the process, so signing can block and fail.
// It must be safe for concurrent use. PrivateKey implements it, and package keystore opens the others.
type Key interface {
	GetPublicKey() []byte
	// SignMessage returns a valid signature of message, or an error that names the signer.
	SignMessage(ctx context.Context, message []byte) ([]byte, error)
}

// KeySigner is a Signer that knows its public key.
type KeySigner interface {
	Signer
	GetPublicKey() []byte
}

// SignMessage implements Key.
func (k PrivateKey) SignMessage(_ context.Context, message []byte) ([]byte, error) {
	return voi.Sign(voi.PrivateKey(k), message), nil
}

// UseKey calls use with a KeySigner for key, which use must not share with another goroutine.
// It returns the first error of key, or else that of use. After an error of key the signatures are zero,
// so use must not send or store what it signs.
func UseKey(ctx context.Context, key Key, use func(KeySigner) error) error {
	signer := &fallibleSigner{Key: key, ctx: ctx}
	if err := use(signer); signer.err == nil {
		return err
	}
	return signer.err
}

// SignWithKey is UseKey for a function that returns the signed value.
func SignWithKey[T any](ctx context.Context, key Key, sign func(Signer) T) (signed T, err error) {
	signer := &fallibleSigner{Key: key, ctx: ctx}
	if result := sign(signer); signer.err == nil {
		signed = result
	}
	return signed, signer.err
}

// fallibleSigner lives for one call of UseKey or SignWithKey.
type fallibleSigner struct {
	Key
	ctx context.Context
	err error
}

func (s *fallibleSigner) Sign(message Digest) (signature []byte) {
	if s.err == nil {
		signature, s.err = s.SignMessage(s.ctx, message[:])
	}
	if s.err != nil {
		return make([]byte, ed25519.SignatureSize)
	}
	return signature
}

// Package keystore opens key files, whose private keys may be elsewhere. A key file is one of:
//
//   - an Ed25519 key in PKCS #8 PEM
//   - an OpenSSH public key, whose private key is in the ssh-agent at SSH_AUTH_SOCK
//   - the name, version and public key of a key in Vault Transit
//   - a private key that Vault Transit has encrypted
//
// Only the first holds a secret. Each states its public key, and every external signature is verified with it,
// so a replaced or rotated key gives an error and never a signature of another key.
package keystore

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/pilgrim-cloud/declog/internal/textfile"
	"github.com/pilgrim-cloud/declog/signing"
)

// SignerError is the failure of ssh-agent or Vault.
type SignerError struct {
	// Signer names the service and the key.
	Signer string
	Err    error
}

func (e *SignerError) Error() string { return e.Signer + ": " + e.Err.Error() }

func (e *SignerError) Unwrap() error { return e.Err }

// File is a parsed key file. Exactly one of external and load is set.
type File struct {
	PublicKey []byte

	path     string
	external signing.Key
	load     func(context.Context) (signing.PrivateKey, error)
}

// ReadFile parses a key file, and calls no signer.
func ReadFile(path string) (*File, error) {
	content, err := readContent(path)
	if err != nil {
		return nil, err
	}
	return parseContent(path, content)
}

func readContent(path string) ([]byte, error) {
	content, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	return content, nil
}

func parseContent(path string, content []byte) (*File, error) {
	file, err := parseKey(content)
	if err == nil {
		_, err = signing.ParsePublicKey(file.PublicKey)
	}
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	file.path = path
	return file, nil
}

func parseKey(content []byte) (*File, error) {
	block, _ := pem.Decode(content)
	switch {
	case block == nil:
		return parseSSHFile(content)
	case block.Type == vaultKeyType:
		return parseVaultFile(block)
	case block.Type == encryptedKeyType:
		return parseEncryptedFile(block)
	case block.Type == "OPENSSH PRIVATE KEY":
		return nil, errors.New("is an OpenSSH private key; add it with ssh-add, and name its .pub file instead")
	}
	key, err := signing.ParseKeyBlock(block)
	if err != nil {
		return nil, err
	}
	load := func(context.Context) (signing.PrivateKey, error) { return key, nil }
	return &File{PublicKey: key.GetPublicKey(), load: load}, nil
}

// Open returns the key of any key file. It calls Vault once if the file is encrypted.
func Open(ctx context.Context, path string) (signing.Key, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	if file.external != nil {
		return file.external, nil
	}
	return file.LoadPrivateKey(ctx)
}

// LoadPrivateKey is ReadFile and File.LoadPrivateKey.
func LoadPrivateKey(ctx context.Context, path string) (signing.PrivateKey, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return file.LoadPrivateKey(ctx)
}

// LoadPrivateKey returns the key in memory. It fails for a key that stays in ssh-agent or Vault.
func (f *File) LoadPrivateKey(ctx context.Context) (signing.PrivateKey, error) {
	if f.load == nil {
		return nil, fmt.Errorf("key file %s names an external signer, but a validator needs its key in memory; "+
			"use 'declog keygen --encrypt-with'", f.path)
	}
	key, err := f.load(ctx)
	if err == nil && !bytes.Equal(key.GetPublicKey(), f.PublicKey) {
		err = errors.New("the decrypted key does not have the public key that the file states")
	}
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", f.path, err)
	}
	return key, nil
}

func (f *File) testSigner(ctx context.Context) error {
	message := signing.Hash("signer-test", f.PublicKey)
	_, err := f.external.SignMessage(ctx, message[:])
	return err
}

func limitCall(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
}

// externalKey bounds the time of each call of a signer, and verifies its answer.
type externalKey struct {
	publicKey []byte
	// describe returns the value of SignerError.Signer.
	describe func() string
	timeout  time.Duration
	sign     func(ctx context.Context, message []byte) ([]byte, error)
}

func (k *externalKey) GetPublicKey() []byte { return k.publicKey }

func (k *externalKey) SignMessage(ctx context.Context, message []byte) ([]byte, error) {
	ctx, cancel := limitCall(ctx, k.timeout)
	defer cancel()
	signature, err := k.sign(ctx, message)
	switch {
	case err != nil && ctx.Err() != nil:
		err = context.Cause(ctx)
	case err == nil && !voi.Verify(k.publicKey, message, signature):
		err = errors.New("the signature does not match the public key of the key file")
	case err == nil:
		return signature, nil
	}
	return nil, &SignerError{Signer: k.describe(), Err: err}
}

package signing

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/durable"
	"github.com/pilgrim-cloud/declog/internal/textfile"
)

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey {
	var seed Digest
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return DeriveKey(seed)
}

// DeriveKey returns the key with the given Ed25519 seed.
func DeriveKey(seed Digest) PrivateKey { return PrivateKey(ed25519.NewKeyFromSeed(seed[:])) }

// WriteKeyFile stores key as PKCS #8 PEM that only the owner can read. It never overwrites a file.
func WriteKeyFile(path string, key PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.PrivateKey(key))
	if err != nil {
		return err
	}
	return durable.CreateFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

// ReadKeyFile loads an Ed25519 key in PKCS #8 PEM, as WriteKeyFile and OpenSSL write it.
// Package keystore also opens keys in ssh-agent and Vault.
func ReadKeyFile(path string) (PrivateKey, error) {
	content, err := textfile.ReadFile(path, textfile.MaxSettingsBytes)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("key file %s contains no PEM block", path)
	}
	key, err := ParseKeyBlock(block)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// ParseKeyBlock returns the Ed25519 key of a PKCS #8 block.
func ParseKeyBlock(block *pem.Block) (PrivateKey, error) {
	if block.Type == "ENCRYPTED PRIVATE KEY" {
		return nil, errors.New("is encrypted with a passphrase, expected an unencrypted key as from 'openssl pkey'")
	} else if block.Type != "PRIVATE KEY" {
		return nil, fmt.Errorf("has a PEM block of type %q, expected PRIVATE KEY", block.Type)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("holds a %T, expected an Ed25519 key", parsed)
	}
	return PrivateKey(key), nil
}

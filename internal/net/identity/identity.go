// Package identity builds mutual TLS 1.3 configurations in which each side is identified by a pinned Ed25519 key.
//
// A certificate is only a container for its key: names, issuers and validity periods are ignored, so that no
// certificate authority and no clock is involved. The handshake proves possession of the private key.
package identity

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pilgrim-cloud/declog/signing"
)

// tlsSigner is a crypto.Signer. That has no context, so only the key's own timeout bounds a call.
type tlsSigner struct{ key signing.Key }

func (s tlsSigner) Public() crypto.PublicKey { return ed25519.PublicKey(s.key.GetPublicKey()) }

func (s tlsSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.key.SignMessage(context.Background(), message)
}

// NewCertificate returns a self-signed certificate for key in DER encoding.
func NewCertificate(key signing.Key) ([]byte, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "declog"},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry.
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
	signer := tlsSigner{key}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return certificate, nil
}

// NewServerConfig returns a configuration that completes a handshake only with a client whose key accept allows.
func NewServerConfig(key signing.Key, accept func(publicKey []byte) error) (*tls.Config, error) {
	config, err := newConfig(key, accept)
	if err != nil {
		return nil, err
	}
	config.ClientAuth = tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	return config, nil
}

// DeferredKey is a client's key that signs nothing before a handshake. A failure of its signer is therefore a failure
// of a connection, and the client can still do the work that needs no server.
type DeferredKey struct{ signing.Key }

// NewClientConfig returns a configuration that completes a handshake only with a server whose key accept allows.
func NewClientConfig(key signing.Key, accept func(publicKey []byte) error) (*tls.Config, error) {
	config, err := newConfig(key, accept)
	if err != nil {
		return nil, err
	}
	config.InsecureSkipVerify = true // VerifyConnection replaces chain and host name verification.
	return config, nil
}

// GetPeerKey returns the peer's Ed25519 public key, or nil if it presented none.
func GetPeerKey(state *tls.ConnectionState) []byte {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

func newConfig(key signing.Key, accept func(publicKey []byte) error) (*tls.Config, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Full-size records from the start: fewer system calls for evidence bundles.
		DynamicRecordSizingDisabled: true,
		VerifyConnection:            newKeyCheck(accept),
	}
	if _, isDeferred := key.(DeferredKey); isDeferred {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return newTLSCertificate(key)
		}
		return config, nil
	}
	certificate, err := newTLSCertificate(key)
	if err != nil {
		return nil, err
	}
	config.Certificates = []tls.Certificate{*certificate}
	return config, nil
}

func newTLSCertificate(key signing.Key) (*tls.Certificate, error) {
	certificate, err := NewCertificate(key)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: tlsSigner{key}}, nil
}

// CloneForPeer returns a copy of a configuration of this package with another accept. That saves a new certificate.
func CloneForPeer(config *tls.Config, accept func(publicKey []byte) error) *tls.Config {
	clone := config.Clone()
	clone.VerifyConnection = newKeyCheck(accept)
	return clone
}

func newKeyCheck(accept func(publicKey []byte) error) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		peerKey := GetPeerKey(&state)
		if peerKey == nil {
			return errors.New("peer presented no Ed25519 certificate")
		}
		return accept(peerKey)
	}
}

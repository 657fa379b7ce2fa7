package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func acceptOnly(key signing.PrivateKey) func([]byte) error {
	return func(publicKey []byte) error {
		if !bytes.Equal(publicKey, key.GetPublicKey()) {
			return errors.New("unexpected key")
		}
		return nil
	}
}

// runHandshake returns the client's key as the server sees it.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) ([]byte, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientErrors := make(chan error, 1)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			defer connection.Close()
		}
		clientErrors <- err
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := tls.Server(accepted, serverConfig)
	defer server.Close()
	err = errors.Join(server.Handshake(), <-clientErrors)
	state := server.ConnectionState()
	return GetPeerKey(&state), err
}

func TestHandshake(t *testing.T) {
	serverKey, clientKey, otherKey := signing.GenerateKey(), signing.GenerateKey(), signing.GenerateKey()
	for name, testCase := range map[string]struct {
		serverKey, clientKey signing.PrivateKey
		editClient           func(*tls.Config)
		isAccepted           bool
	}{
		"pinned keys":           {serverKey, clientKey, func(*tls.Config) {}, true},
		"unknown client":        {serverKey, otherKey, func(*tls.Config) {}, false},
		"unknown server":        {otherKey, clientKey, func(*tls.Config) {}, false},
		"no client certificate": {serverKey, clientKey, func(c *tls.Config) { c.Certificates = nil }, false},
		"TLS 1.2":               {serverKey, clientKey, func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 }, false},
		"certificate without its private key": {serverKey, clientKey, func(c *tls.Config) {
			c.Certificates[0].PrivateKey = ed25519.PrivateKey(otherKey)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			serverConfig, serverErr := NewServerConfig(testCase.serverKey, acceptOnly(clientKey))
			clientConfig, clientErr := NewClientConfig(testCase.clientKey, acceptOnly(serverKey))
			require.NoError(t, errors.Join(serverErr, clientErr))
			testCase.editClient(clientConfig)
			peerKey, err := runHandshake(t, serverConfig, clientConfig)
			if (err == nil) != testCase.isAccepted {
				t.Fatalf("handshake error is %v, expected acceptance to be %t", err, testCase.isAccepted)
			}
			if err == nil && !bytes.Equal(peerKey, clientKey.GetPublicKey()) {
				t.Fatalf("peer key is %x, expected %x", peerKey, clientKey.GetPublicKey())
			}
		})
	}
}

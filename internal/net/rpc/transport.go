package rpc

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/signing"
)

const dialTimeout = 5 * time.Second

// NewTransport returns HTTP/2 connections over mutual TLS to the servers whose key accept allows.
func NewTransport(key signing.Key, accept func(publicKey []byte) error) (*http.Transport, error) {
	tlsConfig, err := identity.NewClientConfig(key, accept)
	if err != nil {
		return nil, err
	}
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &http.Transport{
		TLSClientConfig:     tlsConfig,
		DialContext:         DialConnection,
		TLSHandshakeTimeout: dialTimeout,
		MaxConnsPerHost:     1, // Concurrent first requests share one handshake.
		IdleConnTimeout:     45 * time.Second,
		DisableCompression:  true,
		Protocols:           &protocols,
		HTTP2:               NewHTTP2Config(),
	}, nil
}

// DialConnection is the dial function of NewTransport.
func DialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(ctx, network, address) // HTTP/2 has its own pings.
	if err != nil {
		return nil, err
	}
	coalescing := NewCoalescingConnection(connection)
	coalescing.EnableCoalescing()
	return coalescing, nil
}

// NewHTTPClient returns a client that follows no redirect: one validator must not direct it to another address.
func NewHTTPClient(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

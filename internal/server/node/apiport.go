package node

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/server/api"
	"github.com/pilgrim-cloud/declog/signing"
)

// apiPort serves api_listen across epochs. The zero value is closed.
//
// Invariant: a connection never outlives the key of its handshake, because clients send no evidence to a retired key.
type apiPort struct {
	frontend  *api.Frontend
	publicKey []byte
	stop      context.CancelFunc
	// err is valid once stopped is closed.
	stopped chan struct{}
	err     error
}

// serveEpoch passes all further calls to server, whose validator has key.
func (p *apiPort) serveEpoch(address string, key signing.PrivateKey, server *api.Server, sentBytes *atomic.Uint64) error {
	if bytes.Equal(p.publicKey, key.GetPublicKey()) {
		p.frontend.SetServer(server)
		return nil
	}
	p.close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	p.frontend = api.NewFrontend(server, sentBytes)
	ctx, stop := context.WithCancel(context.Background())
	p.publicKey, p.stop, p.stopped = key.GetPublicKey(), stop, make(chan struct{})
	go func() {
		defer close(p.stopped)
		p.err = serveHTTP(ctx, p.frontend, listener)
	}()
	return nil
}

// waitForFailure returns nil when ctx ends or the port is closed.
func (p *apiPort) waitForFailure(ctx context.Context) error {
	select {
	case <-p.stopped:
		return p.err
	case <-ctx.Done():
		return nil
	}
}

func (p *apiPort) close() {
	if p.stop != nil {
		p.stop()
		<-p.stopped
	}
}

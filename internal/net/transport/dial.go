package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/runloop"
)

const (
	minDialInterval = 20 * time.Millisecond
	maxDialInterval = 250 * time.Millisecond
	dialTimeout     = 2 * time.Second
	// maxInboundHandshakes bounds the memory that unauthenticated connections can hold.
	// It leaves slots free while all peers of the largest committee connect.
	maxInboundHandshakes = 640
	// maxUnscaledPeerCount is the number of peers up to which the dial intervals apply unchanged.
	maxUnscaledPeerCount = 64
)

// scaleDialInterval keeps the rate of a process's dials in a larger committee at that of maxUnscaledPeerCount peers.
func (t *Transport) scaleDialInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(max(len(t.config.Peers), maxUnscaledPeerCount)) / maxUnscaledPeerCount
}

// maintainConnection reconnects to peer until ctx ends.
func (t *Transport) maintainConnection(ctx context.Context, peer int, lane runloop.Lane) {
	isFailureLogged := false
	addresses := t.config.Peers[peer].ListAddresses()
	for interval := minDialInterval; ; interval = min(interval*3/2, maxDialInterval) {
		conn := t.dialPeer(ctx, t.config.Peers[peer], addresses)
		if conn == nil {
			return
		}
		getConnectionAge := clock.StartStopwatch()
		c, err := t.handshaker.connect(ctx, conn, peer, lane)
		if err == nil {
			t.serveConnection(ctx, c)
		} else if !isFailureLogged && ctx.Err() == nil {
			t.config.Logger.Warn("peer handshake failed", "peer", t.config.Peers[peer].Name, "lane", laneNames[lane], "error", err)
		}
		if isFailureLogged = err != nil; err != nil {
			slices.Reverse(addresses) // Another host may listen at an outdated address.
		}
		// A peer that accepts and closes at once must not cause a busy loop. At the start of an epoch, it is soon ready.
		if !clock.Sleep(ctx, t.scaleDialInterval(interval)-getConnectionAge()) {
			return
		}
	}
}

// dialPeer returns the first TCP connection that succeeds, or nil if ctx ends. Attempts overlap: the kernel
// repeats a lost SYN only after a second or more, and a short dial timeout would exclude distant peers.
func (t *Transport) dialPeer(ctx context.Context, peer Peer, addresses []string) *net.TCPConn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, failed := make(chan *net.TCPConn), make(chan error, 1)
	attempt := func(address string) {
		dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			select {
			case failed <- err:
			default:
			}
			return
		}
		select {
		case connected <- conn.(*net.TCPConn):
		case <-ctx.Done():
			conn.Close()
		}
	}
	overdue := time.After(2 * dialTimeout)
	for attemptCount, interval := 0, minDialInterval; ; attemptCount, interval = attemptCount+1, min(interval*5/4, maxDialInterval) {
		address := addresses[attemptCount%len(addresses)]
		t.goroutines.Go(func() { attempt(address) })
		select {
		case conn := <-connected:
			return conn
		case <-ctx.Done():
			return nil
		case <-time.After(t.scaleDialInterval(interval)):
		}
		if len(failed) > 0 {
			select {
			case <-overdue:
				t.config.Logger.Warn("peer is unreachable", "peer", peer.Name, "address", peer.Address, "error", <-failed)
			default:
			}
		}
	}
}

// acceptConnections returns when listener is closed.
func (t *Transport) acceptConnections(ctx context.Context, listener *net.TCPListener) {
	handshakeSlots := t.handshaker.inboundSlots
	for {
		conn, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Logger.Warn("accepting a peer connection failed", "error", err)
			clock.Sleep(ctx, maxDialInterval)
			continue
		}
		handshakeSlots <- struct{}{}
		t.goroutines.Go(func() {
			c, err := t.handshaker.accept(ctx, conn)
			isForEpochs := err == nil && t.handshaker.isEpochProtocol(c.tlsConn.ConnectionState().NegotiatedProtocol)
			if isForEpochs { // Its key may be unknown, so it keeps the slot.
				err = t.config.EpochServer.ServeConnection(ctx, c.tlsConn)
			}
			<-handshakeSlots
			if err != nil {
				t.config.Logger.Debug("refused a peer connection", "address", conn.RemoteAddr(), "error", err)
			} else if !isForEpochs {
				t.serveConnection(ctx, c)
			}
		})
	}
}

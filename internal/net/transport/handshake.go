package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// A handshake may take handshakeTimeout, and up to maxHandshakeTimeout while the peer's kernel acknowledges it. A large
// committee that starts on few cores needs that time, and would only repeat its work after each timeout.
const handshakeTimeout, maxHandshakeTimeout = 3 * time.Second, 30 * time.Second

// handshaker authenticates connections. The ALPN protocol names the log, the epoch and the lane. The epoch
// determines the protocol version, so the number in the ALPN protocol only excludes the releases before 0.6.
type handshaker struct {
	config       Config
	protocols    []string
	serverConfig *tls.Config
	// clientConfig accepts no server, and is the base of clientConfigs.
	clientConfig  *tls.Config
	clientConfigs [][laneCount]*tls.Config
	// inboundSlots has an element for each inbound connection that is not authenticated.
	inboundSlots chan struct{}
	// succeededAt is the end of the latest successful handshake with a validator, or nil.
	succeededAt atomic.Pointer[time.Time]
}

func formatProtocol(version int, logID signing.Digest, epoch uint64, lane runloop.Lane) string {
	return fmt.Sprintf("declog/%d/%s/%d/%s", version, logID, epoch, laneNames[lane])
}

func newHandshaker(config Config) (*handshaker, error) {
	h := &handshaker{config: config, clientConfigs: make([][laneCount]*tls.Config, len(config.Peers))}
	h.inboundSlots = make(chan struct{}, maxInboundHandshakes)
	for lane := range laneCount {
		protocol := formatProtocol(signing.BaseVersion, config.Scope.LogID, config.Scope.Epoch, lane)
		h.protocols = append(h.protocols, protocol)
	}
	serverConfig, err := identity.NewServerConfig(config.Key, func(publicKey []byte) error {
		if h.findDialingPeer(publicKey) < 0 {
			return fmt.Errorf("key %x is not that of a validator that dials validator %d", publicKey, config.Self)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	h.serverConfig = cloneWithProtocols(serverConfig, h.protocols...)
	h.serverConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.ContainsFunc(hello.SupportedProtos, h.isEpochProtocol) {
			return config.EpochServer.GetTLSConfig(), nil
		}
		return h.serverConfig, nil
	}
	h.clientConfig, err = identity.NewClientConfig(config.Key, func([]byte) error { return errors.ErrUnsupported })
	if err != nil {
		return nil, err
	}
	for index, peer := range config.Peers {
		if !config.shouldDial(config.Self, index) {
			continue
		}
		clientConfig := identity.CloneForPeer(h.clientConfig, func(publicKey []byte) error {
			if !bytes.Equal(publicKey, peer.PublicKey) {
				return fmt.Errorf("%s presented key %x, expected the key of %s", peer.Address, publicKey, peer.Name)
			}
			return nil
		})
		for lane, protocol := range h.protocols {
			h.clientConfigs[index][lane] = cloneWithProtocols(clientConfig, protocol)
		}
	}
	return h, nil
}

func (h *handshaker) isEpochProtocol(protocol string) bool {
	return h.config.EpochServer != nil && slices.Contains(h.config.EpochServer.GetTLSConfig().NextProtos, protocol)
}

func cloneWithProtocols(base *tls.Config, protocols ...string) *tls.Config {
	config := base.Clone()
	config.NextProtos = protocols
	return config
}

// findDialingPeer returns the index of the validator with publicKey among those that dial this one, or -1.
func (h *handshaker) findDialingPeer(publicKey []byte) int {
	index := slices.IndexFunc(h.config.Peers, func(peer Peer) bool { return bytes.Equal(peer.PublicKey, publicKey) })
	if index < 0 || !h.config.shouldDial(index, h.config.Self) {
		return -1
	}
	return index
}

// connect authenticates an outbound connection. It closes conn on error.
func (h *handshaker) connect(ctx context.Context, conn *net.TCPConn, peer int, lane runloop.Lane) (*connection, error) {
	c, err := h.runHandshake(ctx, conn, tls.Client, h.clientConfigs[peer][lane], h.hasRecentSuccess)
	if err == nil {
		c.peer = peer
	}
	return c, err
}

// accept authenticates an inbound connection. It closes conn on error.
func (h *handshaker) accept(ctx context.Context, conn *net.TCPConn) (*connection, error) {
	c, err := h.runHandshake(ctx, conn, tls.Server, h.serverConfig, h.hasFreeSlot)
	if err == nil {
		state := c.tlsConn.ConnectionState()
		c.peer = h.findDialingPeer(identity.GetPeerKey(&state))
	}
	return c, err
}

func (h *handshaker) runHandshake(
	ctx context.Context, conn *net.TCPConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
	mayExtendTimeout func() bool,
) (c *connection, err error) {
	defer func() {
		if err != nil {
			conn.Close()
		}
	}()
	socket, err := newSocket(conn, h.config.SentBytes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxHandshakeTimeout)
	defer cancel()
	defer time.AfterFunc(handshakeTimeout, func() {
		for mayExtendTimeout() && socket.isPathAlive() && clock.Sleep(ctx, tickInterval) {
		}
		cancel()
	}).Stop()
	tlsConn := wrap(socket, config)
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		if errors.Is(err, context.Canceled) {
			err = fmt.Errorf("the handshake was interrupted, or the peer has not answered in %v: %w", handshakeTimeout, err)
		}
		return nil, err
	}
	protocol := tlsConn.ConnectionState().NegotiatedProtocol
	lane := slices.Index(h.protocols, protocol)
	if lane < 0 && !h.isEpochProtocol(protocol) {
		return nil, fmt.Errorf("ALPN protocol is %q, expected one of %q", protocol, h.protocols)
	}
	if lane >= 0 {
		h.succeededAt.Store(new(time.Now()))
	}
	return &connection{lane: runloop.Lane(lane), socket: socket, tlsConn: tlsConn}, nil
}

// hasFreeSlot keeps slow clients from holding all inbound slots for longer than handshakeTimeout.
func (h *handshaker) hasFreeSlot() bool { return len(h.inboundSlots) < cap(h.inboundSlots) }

// hasRecentSuccess tells a queue of handshakes from a proxy or a wrong host that acknowledges and never answers, which
// must not delay the next dial.
func (h *handshaker) hasRecentSuccess() bool {
	succeededAt := h.succeededAt.Load()
	return succeededAt != nil && time.Since(*succeededAt) < handshakeTimeout
}

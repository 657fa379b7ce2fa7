// Package transport implements runloop.Network over mutual TLS 1.3, with one connection for each pair of
// validators and lane. Every queue belongs to one connection, so a slow peer delays no other.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	laneCount = runloop.LaneBulk + 1

	// maxOrderingFrameBytes fits a block with the largest payload and its certificates.
	maxOrderingFrameBytes = 5 << 20
	// minBulkFrameLimit fits a state transfer response, however small the bundle limit is.
	minBulkFrameLimit = 16 << 20
	// bulkHeaderBytes fits the manifest and the attempt that accompany a bundle.
	bulkHeaderBytes = 1 << 20
)

var (
	laneNames     = [laneCount]string{"ordering", "bulk"}
	maxQueueBytes = [laneCount]int{8 << 20, 48 << 20}
)

// Handler receives the events of a Transport on the loop.
type Handler interface {
	HandleMessage(peer int, message *pb.PeerMessage)
	// HandleDisconnect reports that the peer's ordering connection has ended.
	HandleDisconnect(peer int)
}

// MessageInspector returns the message to handle and its author, or nil. It may call Transport.Send.
type MessageInspector func(peer int, message *pb.PeerMessage) (author int, handled *pb.PeerMessage)

// Peer is a validator. Only the holder of PublicKey's private key can connect as it.
type Peer struct {
	Name      string
	PublicKey []byte
	Address   string
	// FallbackAddress, if not empty, is tried in turn with Address.
	FallbackAddress string
	// HasDeparted marks a validator of the previous epoch only. It connects on the bulk lane and receives no broadcast.
	HasDeparted bool
}

// ListAddresses returns Address and any FallbackAddress.
func (p Peer) ListAddresses() []string {
	if p.FallbackAddress == "" || p.FallbackAddress == p.Address {
		return []string{p.Address}
	}
	return []string{p.Address, p.FallbackAddress}
}

// ProtocolServer takes the inbound connections that ask for the ALPN protocols of its TLS configuration.
type ProtocolServer interface {
	GetTLSConfig() *tls.Config
	// ServeConnection closes conn, within a bounded time.
	ServeConnection(ctx context.Context, conn net.Conn) error
}

// Config configures a Transport.
type Config struct {
	Scope signing.Scope
	// Peers lists all validators by index and then the departed ones. It includes Self.
	// It is empty for a node outside the committee, which serves only EpochServer.
	Peers []Peer
	Self  int
	Key   signing.PrivateKey
	// EpochServer, if not nil, is reachable from any epoch.
	EpochServer ProtocolServer
	// MaxBundleBytes determines the frame limit of the bulk lane.
	MaxBundleBytes int
	// MaxUnfinishedBytes, if not 0, bounds the memory of all large frames that are still arriving. Further ones wait in SpoolDirectory.
	MaxUnfinishedBytes int64
	SpoolDirectory     string
	Loop               *runloop.Loop
	// InspectMessage, if not nil, runs on a connection's goroutine before each message is posted to Loop.
	InspectMessage MessageInspector
	// SentBytes is incremented by the bytes written, including TLS overhead.
	SentBytes *atomic.Uint64
	Logger    *slog.Logger
}

// shouldDial reports whether the first validator connects to the second. The lower index dials, except that a
// departed validator is never dialed, because it may be shut down at any time.
func (c *Config) shouldDial(from, to int) bool {
	return !c.Peers[to].HasDeparted && (from < to || c.Peers[from].HasDeparted)
}

// getMaxBulkFrameBytes allows a largest bundle with one of its t+1 data shards.
func (c *Config) getMaxBulkFrameBytes() int {
	validatorCount := len(slices.DeleteFunc(slices.Clone(c.Peers), func(peer Peer) bool { return peer.HasDeparted }))
	bundleBytes := c.MaxBundleBytes + bulkHeaderBytes
	return max(bundleBytes+bundleBytes/((validatorCount-1)/3+1), minBulkFrameLimit)
}

// Transport keeps one validator connected to all others.
type Transport struct {
	config        Config
	handshaker    *handshaker
	maxFrameBytes [laneCount]int
	spool         *frameSpool
	connections   [][laneCount]atomic.Pointer[connection]
	flushers      [priorityCount]*flusher
	// broadcastOrder holds the indexes of the committee.
	broadcastOrder atomic.Pointer[[]int]
	handler        Handler
	goroutines     sync.WaitGroup
}

// New returns a Transport that drops all messages until Run connects it.
func New(config Config) (*Transport, error) {
	handshaker, err := newHandshaker(config)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config:        config,
		handshaker:    handshaker,
		maxFrameBytes: [laneCount]int{maxOrderingFrameBytes, config.getMaxBulkFrameBytes()},
		spool:         newFrameSpool(config.MaxUnfinishedBytes, config.SpoolDirectory),
		connections:   make([][laneCount]atomic.Pointer[connection], len(config.Peers)),
	}
	for priority := range priorityCount {
		t.flushers[priority] = newFlusher(priority)
	}
	var members []int
	for index, peer := range config.Peers {
		if !peer.HasDeparted {
			members = append(members, index)
		}
	}
	t.SetBroadcastOrder(members)
	return t, nil
}

// Run dials and accepts peers until ctx ends.
// It closes listener and all connections before it returns.
func (t *Transport) Run(ctx context.Context, listener *net.TCPListener, handler Handler) {
	defer listener.Close()
	t.handler = handler
	t.goroutines.Go(func() { t.acceptConnections(ctx, listener) })
	for _, flusher := range t.flushers {
		t.goroutines.Go(func() { flusher.run(ctx) })
	}
	for peer := range t.config.Peers {
		for lane := range laneCount {
			if t.config.shouldDial(t.config.Self, peer) && (lane == runloop.LaneBulk || !t.config.Peers[t.config.Self].HasDeparted) {
				t.goroutines.Go(func() { t.maintainConnection(ctx, peer, lane) })
			}
		}
	}
	t.checkConnections(ctx)
	listener.Close()
	t.goroutines.Wait()
}

// IsConnected reports whether peer is connected on the bulk lane, which also departed validators use. It is safe for concurrent use.
func (t *Transport) IsConnected(peer int) bool {
	return t.connections[peer][runloop.LaneBulk].Load() != nil
}

func (t *Transport) checkConnections(ctx context.Context) {
	for clock.Sleep(ctx, clock.GetDelayToTick(tickInterval)) {
		for peer := range t.connections {
			for lane := range laneCount {
				if c := t.connections[peer][lane].Load(); c != nil {
					c.checkLiveness(t.config.Loop.GetElapsed())
				}
			}
		}
	}
}

// serveConnection makes c the connection of its peer and lane, and returns when it has ended.
func (t *Transport) serveConnection(ctx context.Context, c *connection) {
	c.loop, c.reader.spool = t.config.Loop, t.spool
	c.queue.maxBytes = maxQueueBytes[c.lane]
	c.socket.startBuffering()
	c.blocked, c.handled = make(chan struct{}, 1), make(chan struct{}, 1)
	c.ctx, c.close = context.WithCancelCause(ctx)
	slot := &t.connections[c.peer][c.lane]
	if previous := slot.Swap(c); previous != nil {
		previous.close(errReplaced)
	}
	var goroutines sync.WaitGroup
	goroutines.Go(func() { c.close(c.readFrames(t.handler, t.config.InspectMessage, t.maxFrameBytes[c.lane])) })
	goroutines.Go(func() { c.close(c.writeFrames()) })

	<-c.ctx.Done()
	isCurrent := slot.CompareAndSwap(c, nil)
	c.socket.Close()
	goroutines.Wait()

	if ctx.Err() != nil {
		return
	}
	t.config.Logger.Info("peer connection ended",
		"peer", t.config.Peers[c.peer].Name, "lane", laneNames[c.lane], "cause", context.Cause(c.ctx))
	if isCurrent && c.lane == runloop.LaneOrdering {
		c.loop.Post(c.lane, func() { t.handler.HandleDisconnect(c.peer) })
	}
}

package transport

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const testTimeout = 15 * time.Second

type delivery struct {
	peer    int
	message *pb.PeerMessage
}

// testNode is one validator's transport. Its handler blocks while deliveries is full.
type testNode struct {
	*Transport
	listener    *net.TCPListener
	deliveries  chan delivery
	disconnects chan int
	stop        func()
}

func (n *testNode) HandleMessage(peer int, message *pb.PeerMessage) {
	select {
	case n.deliveries <- delivery{peer: peer, message: message}:
	case <-n.config.Loop.GetStopped():
	}
}

func (n *testNode) HandleDisconnect(peer int) { n.disconnects <- peer }

func deriveTestKey(index int) signing.PrivateKey {
	return signing.DeriveKey(signing.Digest{byte(index)})
}

func listenOn(t testing.TB, address string) *net.TCPListener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.(*net.TCPListener)
}

func newTestNode(t testing.TB, config Config, listener *net.TCPListener) *testNode {
	config.Loop, config.SentBytes, config.Logger = runloop.Start(), new(atomic.Uint64), slog.New(slog.DiscardHandler)
	t.Cleanup(config.Loop.Stop)
	transport, err := New(config)
	require.NoError(t, err)
	return &testNode{Transport: transport, listener: listener, deliveries: make(chan delivery, 16), disconnects: make(chan int, 1000)}
}

// newTestNodes returns nodes that listen on loopback and are not running.
func newTestNodes(t testing.TB, nodeCount int) []*testNode {
	var listeners []*net.TCPListener
	var peers []Peer
	for index := range nodeCount {
		listener := listenOn(t, fmt.Sprint("127.0.0.1:", require.Value(ports.Reserve(1))))
		listeners = append(listeners, listener)
		peers = append(peers, Peer{Name: fmt.Sprint(index), PublicKey: deriveTestKey(index).GetPublicKey(), Address: listener.Addr().String()})
	}
	var nodes []*testNode
	for index, listener := range listeners {
		nodes = append(nodes, newTestNode(t, Config{Peers: peers, Self: index, Key: deriveTestKey(index), MaxBundleBytes: 16 << 20}, listener))
	}
	return nodes
}

func (n *testNode) startRunning(t testing.TB) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		n.Run(ctx, n.listener, n)
	}()
	n.stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(n.stop)
}

func startTestNodes(t testing.TB, nodeCount int) []*testNode {
	nodes := newTestNodes(t, nodeCount)
	for _, node := range nodes {
		node.startRunning(t)
	}
	for index, node := range nodes {
		for peer := range nodes {
			if peer != index {
				node.waitForConnections(t, peer)
			}
		}
	}
	return nodes
}

func (n *testNode) getConnection(peer int, lane runloop.Lane) *connection {
	return n.connections[peer][lane].Load()
}

func (n *testNode) waitForConnections(t testing.TB, peer int) {
	t.Helper()
	waitUntil(t, "both lanes are connected", func() bool {
		return n.getConnection(peer, runloop.LaneOrdering) != nil && n.getConnection(peer, runloop.LaneBulk) != nil
	})
}

// connectMisbehavingPeer authenticates as n to peer, and returns a connection that nothing reads or writes.
func (n *testNode) connectMisbehavingPeer(t testing.TB, peer int, lane runloop.Lane) (*connection, error) {
	conn, err := net.Dial("tcp", n.config.Peers[peer].Address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return n.handshaker.connect(t.Context(), conn.(*net.TCPConn), peer, lane)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func receiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatal("timed out waiting for an event")
		panic("unreachable")
	}
}

func buildMessage(sequence uint64, payloadBytes int) *pb.PeerMessage {
	response := &pb.SyncResponse{RequestId: sequence, SnapshotParts: [][]byte{bytes.Repeat([]byte{byte(sequence)}, payloadBytes)}}
	return &pb.PeerMessage{Body: &pb.PeerMessage_SyncResponse{SyncResponse: response}}
}

func (d delivery) getSequence() uint64 { return d.message.GetSyncResponse().GetRequestId() }

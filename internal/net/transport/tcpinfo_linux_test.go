package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
)

// dropIncomingPackets makes the kernel discard every packet for s, as a partition does.
func dropIncomingPackets(t *testing.T, s *socket) {
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var attachErr error
	err := s.rawConn.Control(func(descriptor uintptr) {
		attachErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	})
	if errors.Is(attachErr, unix.EPERM) {
		t.Skipf("SO_ATTACH_FILTER requires CAP_NET_ADMIN on this kernel: %v", attachErr)
	}
	require.NoError(t, errors.Join(err, attachErr))
}

func TestDeadPathIsRedialedBeforeTheSilenceTimeout(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := startTestNodes(t, 2)
	dialed, accepted := nodes[0].getConnection(1, runloop.LaneOrdering), nodes[1].getConnection(0, runloop.LaneOrdering)
	if !dialed.socket.isPathAlive() {
		t.Fatal("isPathAlive is false on a new connection")
	}
	dropIncomingPackets(t, dialed.socket)
	dropIncomingPackets(t, accepted.socket)
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(1, 10))

	receiveValue(t, nodes[0].disconnects)
	waitUntil(t, "the connection is replaced", func() bool {
		current := nodes[0].getConnection(1, runloop.LaneOrdering)
		return current != nil && current != dialed
	})
	if cause := context.Cause(dialed.ctx); !errors.Is(cause, errDeadPath) {
		t.Errorf("the connection ended with %v, expected %v", cause, errDeadPath)
	}
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(2, 10))
	if sequence := receiveValue(t, nodes[1].deliveries).getSequence(); sequence != 2 {
		t.Errorf("received message %d, expected 2", sequence)
	}
}

func TestPausedPeerGetsTheWholeSilenceTimeout(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := newTestNodes(t, 2)
	nodes[1].startRunning(t)
	if _, err := nodes[0].connectMisbehavingPeer(t, 1, runloop.LaneOrdering); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the peer is accepted", func() bool { return nodes[1].getConnection(0, runloop.LaneOrdering) != nil })
	accepted := nodes[1].getConnection(0, runloop.LaneOrdering)
	nodes[1].Send(0, runloop.LaneOrdering, buildMessage(1, 10))
	if peer := receiveValue(t, nodes[1].disconnects); peer != 0 || !errors.Is(context.Cause(accepted.ctx), errSilent) {
		t.Errorf("peer %d was disconnected with %v, expected peer 0 with %v", peer, context.Cause(accepted.ctx), errSilent)
	}
}

func TestUnusedConnectionSendsNothingAndNoticesADeadPath(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := startTestNodes(t, 2)
	time.Sleep(keepaliveTicks * tickInterval)
	sentBytes := nodes[0].config.SentBytes.Load()
	time.Sleep(2 * keepaliveTicks * tickInterval)
	if growth := nodes[0].config.SentBytes.Load() - sentBytes; growth != 0 {
		t.Errorf("the unused connections sent %d bytes, expected 0", growth)
	}
	dropIncomingPackets(t, nodes[0].getConnection(1, runloop.LaneOrdering).socket)
	receiveValue(t, nodes[0].disconnects)
}

func TestStarvedPeerMayExceedTheHandshakeTimeout(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := newTestNodes(t, 2)
	nodes[1].startRunning(t)
	conn := require.Value(net.Dial("tcp", nodes[1].listener.Addr().String()))
	defer conn.Close()
	time.Sleep(handshakeTimeout + 2*tickInterval)
	require.Value(nodes[0].handshaker.connect(t.Context(), conn.(*net.TCPConn), 1, runloop.LaneBulk))
	waitUntil(t, "the peer is accepted", func() bool { return nodes[1].IsConnected(0) })
}

func TestSilentClientsLoseTheirSlotsOnceAllAreTaken(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := newTestNodes(t, 2)
	nodes[1].handshaker.inboundSlots = make(chan struct{}, 2)
	nodes[1].startRunning(t)
	for range 2 {
		defer require.Value(net.Dial("tcp", nodes[1].listener.Addr().String())).Close()
	}
	nodes[0].startRunning(t)
	nodes[1].waitForConnections(t, 0) // testTimeout is below maxHandshakeTimeout.
}

func TestHostThatNeverAnswersIsDialedAgainAfterTheHandshakeTimeout(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := newTestNodes(t, 2)
	nodes[0].startRunning(t)
	listener := nodes[1].listener
	require.NoError(t, listener.SetDeadline(time.Now().Add(maxHandshakeTimeout-handshakeTimeout)))
	// Overlapping dials can open further connections, which send nothing.
	for helloCount := 0; helloCount <= int(laneCount); {
		conn := require.Value(listener.Accept())
		defer conn.Close()
		if size, _ := conn.Read(make([]byte, 1)); size > 0 {
			helloCount++
		}
	}
}

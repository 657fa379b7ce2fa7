package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestMessagesOfAnySizeArriveIntactAndInOrder(t *testing.T) {
	t.Parallel()
	nodes := startTestNodes(t, 2)
	for lane, largest := range []int{4 << 20, 33 << 20} {
		sizes := []int{0, 1, 16 << 10, bufferBytes - 20, bufferBytes, bufferBytes + 1, largest, 300}
		for sequence, size := range sizes {
			nodes[1].Send(0, runloop.Lane(lane), buildMessage(uint64(sequence), size))
		}
		for sequence, size := range sizes {
			if received := receiveValue(t, nodes[0].deliveries); received.peer != 1 || !proto.Equal(received.message, buildMessage(uint64(sequence), size)) {
				t.Fatalf("lane %d: message %d of %d bytes differs, or came from peer %d", lane, sequence, size, received.peer)
			}
		}
	}
	if sentBytes := nodes[1].config.SentBytes.Load(); sentBytes < 37<<20 || sentBytes > 39<<20 {
		t.Errorf("SentBytes is %d, expected 37 to 39 MiB", sentBytes)
	}
}

func TestBroadcastReachesEveryOtherValidator(t *testing.T) {
	t.Parallel()
	nodes := startTestNodes(t, 4)
	nodes[2].Broadcast(runloop.LaneOrdering, buildMessage(7, 200<<10))
	for _, index := range []int{0, 1, 3} {
		if received := receiveValue(t, nodes[index].deliveries); received.peer != 2 || !proto.Equal(received.message, buildMessage(7, 200<<10)) {
			t.Errorf("validator %d received message %d from %d, expected 7 from 2", index, received.getSequence(), received.peer)
		}
	}
	if len(nodes[2].deliveries) != 0 {
		t.Error("the sender received its own broadcast")
	}
}

func TestOversizedMessageIsDroppedWithoutEndingTheConnection(t *testing.T) {
	t.Parallel()
	nodes := startTestNodes(t, 2)
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(1, maxOrderingFrameBytes))
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(2, 10))
	if sequence := receiveValue(t, nodes[1].deliveries).getSequence(); sequence != 2 {
		t.Errorf("received message %d, expected 2", sequence)
	}
}

func TestPeerThatNeverReadsDelaysNoOtherPeerOrLane(t *testing.T) {
	t.Parallel()
	nodes := newTestNodes(t, 3)
	sender, healthy := nodes[1], nodes[2]
	sender.startRunning(t)
	healthy.startRunning(t)
	var lanes [laneCount]*connection
	for lane := range laneCount {
		var err error
		if lanes[lane], err = nodes[0].connectMisbehavingPeer(t, 1, lane); err != nil {
			t.Fatal(err)
		}
	}
	sender.waitForConnections(t, 0)
	sender.waitForConnections(t, 2)
	queue := &sender.getConnection(0, runloop.LaneBulk).queue

	const messageBytes = 1 << 20
	for sequence := range uint64(100) {
		for _, c := range lanes {
			if _, err := c.tlsConn.Write(make([]byte, headerBytes)); err != nil {
				t.Fatalf("write a keepalive: %v", err)
			}
		}
		sender.Broadcast(runloop.LaneBulk, buildMessage(sequence, messageBytes))
		if received := receiveValue(t, healthy.deliveries).getSequence(); received != sequence {
			t.Fatalf("the healthy peer received message %d, expected %d", received, sequence)
		}
	}
	queue.mutex.Lock()
	queuedBytes := queue.queuedBytes
	queue.mutex.Unlock()
	if queuedBytes == 0 || queuedBytes > queue.maxBytes+2*messageBytes {
		t.Errorf("the stalled peer's queue holds %d bytes, expected at most one message above %d", queuedBytes, queue.maxBytes)
	}
	sender.Send(0, runloop.LaneOrdering, buildMessage(500, 10))
	reader := frameReader{source: lanes[runloop.LaneOrdering].tlsConn, maxFrameBytes: maxOrderingFrameBytes}
	if message, _, err := reader.readMessage(); err != nil || !proto.Equal(message, buildMessage(500, 10)) {
		t.Errorf("the ordering lane beside the full bulk lane returned %v, %v", message, err)
	}
}

func TestBlockedLoopSuspendsReadingAndKeepsTheConnections(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	nodes := startTestNodes(t, 2)
	const messageCount, messageBytes = 400, 50 << 10
	for sequence := range uint64(messageCount) {
		nodes[0].Send(1, runloop.LaneBulk, buildMessage(sequence, messageBytes))
	}
	time.Sleep((maxSilentTicks + 2) * tickInterval)
	if unhandled := nodes[1].getConnection(0, runloop.LaneBulk).unhandledBytes.Load(); unhandled > maxUnhandledBytes+2*messageBytes {
		t.Errorf("%d bytes wait for the loop, expected at most one message above %d", unhandled, maxUnhandledBytes)
	}
	for sequence := range uint64(messageCount) {
		if received := receiveValue(t, nodes[1].deliveries).getSequence(); received != sequence {
			t.Fatalf("received message %d, expected %d", received, sequence)
		}
	}
	if count := len(nodes[0].disconnects) + len(nodes[1].disconnects); count != 0 {
		t.Errorf("the idle ordering connection ended %d times", count)
	}
}

func TestRestartedPeerIsReconnectedWithoutReplay(t *testing.T) {
	t.Parallel()
	nodes := startTestNodes(t, 2)
	nodes[1].stop()
	if peer := receiveValue(t, nodes[0].disconnects); peer != 1 {
		t.Fatalf("HandleDisconnect named peer %d, expected 1", peer)
	}
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(1, 10))

	restarted := newTestNode(t, nodes[1].config, listenOn(t, nodes[1].listener.Addr().String()))
	restarted.startRunning(t)
	nodes[0].waitForConnections(t, 1)
	nodes[0].Send(1, runloop.LaneOrdering, buildMessage(2, 10))
	if sequence := receiveValue(t, restarted.deliveries).getSequence(); sequence != 2 {
		t.Errorf("received message %d, expected 2", sequence)
	}
}

func TestMalformedFrameEndsOnlyItsConnection(t *testing.T) {
	t.Parallel()
	nodes := newTestNodes(t, 3)
	nodes[1].startRunning(t)
	nodes[2].startRunning(t)
	nodes[2].waitForConnections(t, 1)
	for name, content := range map[string][]byte{
		"length above the limit": binary.BigEndian.AppendUint32(nil, maxOrderingFrameBytes+1),
		"invalid protobuf":       {0, 0, 0, 2, 0xff, 0xff},
	} {
		c, err := nodes[0].connectMisbehavingPeer(t, 1, runloop.LaneOrdering)
		require.NoError(t, err)
		nodes[2].Send(1, runloop.LaneOrdering, buildMessage(1, 10))
		waitUntil(t, "the peer is accepted", func() bool { return nodes[1].getConnection(0, runloop.LaneOrdering) != nil })
		accepted := nodes[1].getConnection(0, runloop.LaneOrdering)
		if _, err := c.tlsConn.Write(content); err != nil {
			t.Fatal(err)
		}
		if peer := receiveValue(t, nodes[1].disconnects); peer != 0 || errors.Is(context.Cause(accepted.ctx), errSilent) {
			t.Errorf("%s: peer %d was disconnected with %v", name, peer, context.Cause(accepted.ctx))
		}
		if received := receiveValue(t, nodes[1].deliveries); received.peer != 2 {
			t.Errorf("%s: received a message from peer %d, expected 2", name, received.peer)
		}
	}
}

func TestHandshakeRefusesOtherKeysAndLogs(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*Config){
		"unknown client key":    func(config *Config) { config.Key = deriveTestKey(99) },
		"the server's own key":  func(config *Config) { config.Key = deriveTestKey(1) },
		"another log":           func(config *Config) { config.Scope.LogID = signing.Digest{1} },
		"another epoch":         func(config *Config) { config.Scope.Epoch++ },
		"unexpected server key": func(config *Config) { config.Peers = []Peer{config.Peers[0], {Address: config.Peers[1].Address}} },
	} {
		nodes := newTestNodes(t, 2)
		nodes[1].startRunning(t)
		config := nodes[0].config
		edit(&config)
		c, err := newTestNode(t, config, nil).connectMisbehavingPeer(t, 1, runloop.LaneOrdering)
		if err == nil {
			// A TLS 1.3 client learns of its refusal from the first read. That of an accepted one times out.
			_, err = io.ReadFull(c.tlsConn, make([]byte, headerBytes))
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: error is %v, expected a refusal", name, err)
		}
	}
}

// BenchmarkTransfer measures one saturated connection, from Send to the receiver's handler.
func BenchmarkTransfer(b *testing.B) {
	const maxMessagesInFlight = 512
	for _, size := range []int{300, 15_000, 50_000} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			nodes := startTestNodes(b, 2)
			message := buildMessage(1, size)
			for range maxMessagesInFlight {
				nodes[0].Send(1, runloop.LaneBulk, message)
			}
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				nodes[0].Send(1, runloop.LaneBulk, message)
				<-nodes[1].deliveries
			}
		})
	}
}

func TestBulkLaneIsBusyDuringAnUnfinishedFrame(t *testing.T) {
	t.Parallel()
	nodes := startTestNodes(t, 2)
	waitUntilReceiving := func(expected bool) {
		for deadline := time.Now().Add(5 * time.Second); nodes[0].IsReceivingBulk() != expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("IsReceivingBulk is %t after 5 s, expected %t", !expected, expected)
			}
		}
	}
	nodes[1].Send(0, runloop.LaneBulk, buildMessage(1, 1<<20))
	receiveValue(t, nodes[0].deliveries)
	waitUntilReceiving(false)
	c := nodes[1].getConnection(0, runloop.LaneBulk)
	require.Value(c.tlsConn.Write(binary.BigEndian.AppendUint32(nil, 1<<20)))
	c.queue.push(frame{}, c.loop.GetElapsed()) // The header leaves with the next write.
	c.flush()
	waitUntilReceiving(true)
}

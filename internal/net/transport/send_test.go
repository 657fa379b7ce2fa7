package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// buildPart returns a message of priorityRound, which the caller of Send writes.
func buildPart(sequence uint32, payloadBytes int) *pb.PeerMessage {
	part := &pb.PayloadPart{Offset: sequence, Data: slices.Repeat([]byte{byte(sequence)}, payloadBytes)}
	return &pb.PeerMessage{Body: &pb.PeerMessage_PayloadPart{PayloadPart: part}}
}

// stopClock keeps the frames of a node that does not run yet from expiring on a slow machine.
func (n *testNode) stopClock(t *testing.T) {
	n.config.Loop = runloop.StartWithClock(func() time.Duration { return 0 })
	t.Cleanup(n.config.Loop.Stop)
}

// connectWithoutFlushers returns a node whose flushers never run, as if they got no core, and its peers' ends of the
// ordering connections.
func connectWithoutFlushers(t *testing.T, peerCount int) (*testNode, []*frameReader) {
	nodes := newTestNodes(t, peerCount+1)
	sender := nodes[peerCount]
	sender.stopClock(t)
	ctx, cancel := context.WithCancel(context.Background())
	sender.handler = sender
	sender.goroutines.Go(func() { sender.acceptConnections(ctx, sender.listener) })
	t.Cleanup(func() {
		cancel()
		sender.listener.Close()
		sender.goroutines.Wait()
	})
	var readers []*frameReader
	for peer, n := range nodes[:peerCount] {
		c := require.Value(n.connectMisbehavingPeer(t, peerCount, runloop.LaneOrdering))
		require.NoError(t, c.socket.SetDeadline(time.Now().Add(time.Minute)))
		readers = append(readers, &frameReader{source: c.tlsConn, maxFrameBytes: maxOrderingFrameBytes})
		waitUntil(t, "the peer is accepted", func() bool { return sender.getConnection(peer, runloop.LaneOrdering) != nil })
	}
	return sender, readers
}

func requireNextMessage(t *testing.T, reader *frameReader, expected *pb.PeerMessage) {
	t.Helper()
	if message, size, err := reader.readMessage(); err != nil || !proto.Equal(message, expected) {
		t.Fatalf("read %d bytes with error %v, expected another message of %d bytes", size, err, proto.Size(expected))
	}
}

func TestBallotAndVoteShareOneRecord(t *testing.T) {
	t.Parallel()
	sender, readers := connectWithoutFlushers(t, 1)
	ballot := &pb.PeerMessage{Body: &pb.PeerMessage_Ballot{Ballot: &pb.SignedBallot{Body: make([]byte, 900)}}}
	vote := &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{
		Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Vote{Vote: &pb.BlockVote{BlockId: []byte{1}}}},
	}}
	startBytes := sender.config.SentBytes.Load()
	sender.Send(0, runloop.LaneOrdering, ballot)
	sender.Send(0, runloop.LaneOrdering, vote)
	const recordOverheadBytes = 22
	expectedBytes := uint64(proto.Size(ballot) + proto.Size(vote) + 2*headerBytes + recordOverheadBytes)
	if sentBytes := sender.config.SentBytes.Load() - startBytes; sentBytes != expectedBytes {
		t.Errorf("Send has written %d bytes, expected %d", sentBytes, expectedBytes)
	}
	requireNextMessage(t, readers[0], ballot)
	requireNextMessage(t, readers[0], vote)
}

func TestBroadcastOfAProposalNeedsNoFlusherAndOthersFollowTheOrder(t *testing.T) {
	t.Parallel()
	sender, readers := connectWithoutFlushers(t, 3)
	sender.SetBroadcastOrder([]int{2, 3, 0, 1})
	sender.Broadcast(runloop.LaneOrdering, buildMessage(1, 10))
	sender.Broadcast(runloop.LaneOrdering, buildMessage(2, 10))
	var scheduled []int
	for _, c := range sender.flushers[priorityOrdering].scheduled {
		scheduled = append(scheduled, c.peer)
	}
	if !slices.Equal(scheduled, []int{2, 0, 1}) {
		t.Errorf("the scheduled peers are %v, expected [2 0 1]", scheduled)
	}
	abbreviated := &pb.AbbreviatedProposal{Proposal: &pb.BlockProposal{Block: &pb.Block{Payload: make([]byte, 42_000)}}}
	proposal := &pb.PeerMessage{Body: &pb.PeerMessage_AbbreviatedProposal{AbbreviatedProposal: abbreviated}}
	sender.Broadcast(runloop.LaneOrdering, proposal)
	for _, reader := range readers {
		requireNextMessage(t, reader, buildMessage(1, 10))
		requireNextMessage(t, reader, buildMessage(2, 10))
		requireNextMessage(t, reader, proposal)
	}
}

func TestFullSocketBlocksNoCallerAndLosesNoByte(t *testing.T) {
	t.Parallel()
	sender, readers := connectWithoutFlushers(t, 2)
	stalled := sender.getConnection(0, runloop.LaneOrdering)
	require.NoError(t, stalled.socket.Conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	const partCount, partBytes = 150, 40_000
	for sequence := range uint32(partCount) {
		for peer := range readers {
			sender.Send(peer, runloop.LaneOrdering, buildPart(sequence, partBytes))
		}
		requireNextMessage(t, readers[1], buildPart(sequence, partBytes))
	}
	stalled.queue.mutex.Lock()
	queuedBytes := stalled.queue.queuedBytes
	stalled.queue.mutex.Unlock()
	if queuedBytes == 0 {
		t.Error("the kernel has taken all frames, expected a full socket")
	}
	for sequence := range uint32(partCount + 1) {
		if sequence == partCount {
			sender.Send(0, runloop.LaneOrdering, buildPart(sequence, partBytes))
		}
		requireNextMessage(t, readers[0], buildPart(sequence, partBytes))
	}
}

func TestRecordsThatNobodyWritesAreBounded(t *testing.T) {
	t.Parallel()
	sender, _ := connectWithoutFlushers(t, 1)
	socket := sender.getConnection(0, runloop.LaneOrdering).socket
	require.Value(socket.Write(make([]byte, maxOutputBytes)))
	if _, err := socket.Write([]byte{0}); err == nil {
		t.Errorf("the socket keeps more than %d bytes", maxOutputBytes)
	}
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	t.Parallel()
	nodes := newTestNodes(t, 2)
	nodes[0].stopClock(t)
	for _, n := range nodes {
		n.startRunning(t)
	}
	nodes[0].waitForConnections(t, 1)
	const senderCount, messageCount = 4, 500
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range messageCount {
				sequence, size := sender*messageCount+index, 100
				if index%100 == 0 {
					size = bufferBytes
				}
				switch index % 3 {
				case 0:
					nodes[0].Send(1, runloop.LaneOrdering, buildMessage(uint64(sequence), size))
				case 1:
					nodes[0].Send(1, runloop.LaneOrdering, buildPart(uint32(sequence), size))
				default:
					nodes[0].Broadcast(runloop.LaneOrdering, buildPart(uint32(sequence), size))
				}
			}
		})
	}
	var receivedCounts [senderCount]int
	for range senderCount * messageCount {
		received := receiveValue(t, nodes[1].deliveries)
		sequence := int(received.getSequence()) + int(received.message.GetPayloadPart().GetOffset())
		sender, index := sequence/messageCount, sequence%messageCount
		if index != receivedCounts[sender] {
			t.Fatalf("received message %d of sender %d, expected %d", index, sender, receivedCounts[sender])
		}
		receivedCounts[sender]++
	}
	senders.Wait()
}
